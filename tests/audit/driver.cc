// Executes the calls of cpp_interface.py with the public C++ client. A request or a reply is a line
// of JSON, followed by `data_size` bytes.

#include <reckon/client.h>

#include <future>
#include <iostream>
#include <nlohmann/json.hpp>

namespace {

using nlohmann::json;
using reckon::Bytes;
using reckon::Result;

constexpr size_t kWriteSize = 300'001;

struct Request {
  json fields;
  Bytes data;
  std::string pool = fields.at("pool");
  std::string key = fields.at("key");
  std::string variant = fields.value("variant", "");
  std::chrono::milliseconds timeout{fields.at("timeout_ms").get<int64_t>()};

  std::optional<uint64_t> find_integer(const char* name) const {
    if (fields.at(name).is_null()) return std::nullopt;
    return fields.at(name).get<uint64_t>();
  }
};

struct Reply {
  json fields;
  std::string data;
};

template <typename T>
T get_value(Result<T> result) {
  return std::move(result).value();
}

template <typename T, typename StartCall>
T wait_for_completion(StartCall start_call) {
  const auto promise = std::make_shared<std::promise<Result<T>>>();
  start_call([promise](Result<T> result) { promise->set_value(std::move(result)); });
  return get_value(promise->get_future().get());
}

json format_stat(const reckon::ObjectStat& stat) {
  return {{"tag", stat.tag},
          {"size_bytes", stat.size_bytes},
          {"metadata", stat.metadata},
          {"version", stat.version}};
}

reckon::Version write_stream(reckon::ObjectWriter& writer, const Bytes& data) {
  for (size_t offset = 0; offset < data.size(); offset += kWriteSize) {
    if (!writer.write(data.slice(offset, kWriteSize))) break;
  }
  return get_value(writer.finish());
}

reckon::Version put_parts(reckon::Client& client, const Request& request,
                          const reckon::PutOptions& options) {
  const auto upload =
      get_value(client.create_upload(request.pool, request.key, {.timeout = request.timeout}));
  const size_t first_size = request.data.size() / 3;
  write_stream(*client.open_part_writer(upload, 2, {request.timeout}),
               request.data.slice(first_size));
  write_stream(*client.open_part_writer(upload, 1, {request.timeout}),
               request.data.slice(0, first_size));
  return get_value(client.complete_upload(upload, {{.number = 1}, {.number = 2}}, options));
}

reckon::Version put_object(reckon::Client& client, const Request& request) {
  const reckon::PutOptions options{.metadata = request.fields.at("metadata"),
                                   .tag = request.fields.at("tag"),
                                   .if_absent = request.fields.at("if_absent"),
                                   .if_version = request.find_integer("if_version"),
                                   .timeout = request.timeout};
  if (request.variant == "multipart") return put_parts(client, request, options);
  if (request.variant == "stream") {
    return write_stream(*client.open_writer(request.pool, request.key, options), request.data);
  }
  if (request.variant == "async") {
    return wait_for_completion<reckon::Version>([&](const auto& on_done) {
      client.put_async(request.pool, request.key, request.data, options, on_done);
    });
  }
  return get_value(client.put(request.pool, request.key, request.data, options));
}

Reply read_stream(reckon::ObjectReader& reader) {
  Reply reply{format_stat(reader.get_stat())};
  for (Bytes piece; !(piece = get_value(reader.read())).empty();) reply.data += piece.view();
  return reply;
}

Reply get_object(reckon::Client& client, const Request& request) {
  const reckon::GetOptions options{.offset = request.fields.at("offset"),
                                   .length = request.find_integer("length"),
                                   .timeout = request.timeout};
  if (request.variant == "stream") {
    return read_stream(*get_value(client.open_reader(request.pool, request.key, options)));
  }
  const auto start_call = [&](const auto& on_done) {
    client.get_async(request.pool, request.key, options, on_done);
  };
  const reckon::Object object = request.variant == "async"
                                    ? wait_for_completion<reckon::Object>(start_call)
                                    : get_value(client.get(request.pool, request.key, options));
  return {format_stat(object.stat), std::string(object.data.view())};
}

json list_objects(reckon::Client& client, const Request& request) {
  reckon::ListOptions options{
      .prefix = request.key, .limit = request.fields.at("limit"), .timeout = request.timeout};
  json entries = json::array();
  while (true) {
    const reckon::ListPage page = get_value(client.list(request.pool, options));
    for (const auto& [key, stat] : page.objects) {
      entries.push_back(json::array({key, format_stat(stat)}));
    }
    if (!page.next_start_after) return entries;
    options.start_after = *page.next_start_after;
  }
}

Reply execute_request(reckon::Client& client, const Request& request) try {
  const std::string operation = request.fields.at("op");
  if (operation == "get") return get_object(client, request);
  Reply reply;
  if (operation == "stat") {
    reply.fields =
        format_stat(get_value(client.stat(request.pool, request.key, {request.timeout})));
  } else if (operation == "list") {
    reply.fields["entries"] = list_objects(client, request);
  } else if (operation == "put") {
    reply.fields["version"] = put_object(client, request);
  } else {
    reply.fields["version"] = get_value(client.remove(
        request.pool, request.key, {request.find_integer("if_version"), request.timeout}));
  }
  return reply;
} catch (const tl::bad_expected_access<reckon::Error>& failure) {
  Reply reply;
  reply.fields["error"] = reckon::get_error_name(failure.error().code);
  reply.fields["message"] = failure.error().message;
  return reply;
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("usage: audit_driver CONFIG_PATH");
  std::ios::sync_with_stdio(false);
  const auto client = reckon::Client::open(argv[1]);
  if (!client) throw std::runtime_error(client.error().message);
  for (std::string line; std::getline(std::cin, line);) {
    const json fields = json::parse(line);
    const std::streamsize data_size = fields.at("data_size");
    const Bytes data =
        Bytes::create(data_size, [&](char* buffer) { std::cin.read(buffer, data_size); });
    Reply reply = execute_request(**client, {fields, data});
    reply.fields["epoch"] = (*client)->get_epoch();
    reply.fields["data_size"] = reply.data.size();
    std::cout << reply.fields.dump(-1, ' ', true, json::error_handler_t::replace) << '\n'
              << reply.data << std::flush;
  }
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
