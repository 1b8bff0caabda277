// put, get, stat and locate.

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <semaphore>

#include "cli/command_groups.h"
#include "cli/object_argument.h"
#include "common/ids.h"
#include "common/local_file.h"
#include "gateway/s3/digest.h"
#include "http/text_encoding.h"
#include "net/thread_pool.h"
#include "reckon/client.h"

namespace reckon {
namespace {

struct ObjectArguments {
  ConnectionArguments connection;
  std::string object;
  bool prints_json = false;
};

struct PutArguments : ObjectArguments {
  std::string path;
  bool if_absent = false;
  std::optional<uint64_t> if_version;
  std::vector<std::string> metadata;
  std::optional<Duration> expires_in;
};

struct GetArguments : ObjectArguments {
  std::string path;
  std::optional<std::string> range;
};

// Parses POOL/KEY and opens the client for `Run`.
template <typename Arguments, Result<void> (*Run)(Client&, const ObjectArgument&, const Arguments&)>
Result<void> run_with_client(const Arguments& arguments) {
  const Result<ObjectArgument> object = parse_object_argument(arguments.object);
  RECKON_RETURN_IF_ERROR(object);
  const Result<std::unique_ptr<Client>> client = Client::open(arguments.connection.config_path);
  RECKON_RETURN_IF_ERROR(client);
  const Result<void> result = Run(**client, *object, arguments);
  if (result) return {};
  return make_error(result.error().code, "{:?}: {}", arguments.object, result.error().message);
}

Result<Metadata> parse_metadata(const std::vector<std::string>& assignments) {
  Metadata metadata;
  for (const std::string& assignment : assignments) {
    const size_t offset = assignment.find('=');
    if (offset == std::string::npos) {
      return make_error(ErrorCode::InvalidArgument, "--metadata {:?} is not NAME=VALUE",
                        assignment);
    }
    metadata[assignment.substr(0, offset)] = assignment.substr(offset + 1);
  }
  return metadata;
}

Result<void> parse_range(const std::string& text, GetOptions& options) {
  const std::vector<std::string> bounds = absl::StrSplit(text, '-');
  // Beyond any object, and small enough that the length cannot overflow.
  constexpr uint64_t kMaxOffset = UINT64_MAX - 1;
  uint64_t last = kMaxOffset;
  if (bounds.size() != 2 || !absl::SimpleAtoi(bounds[0], &options.offset) ||
      (!bounds[1].empty() && !absl::SimpleAtoi(bounds[1], &last)) || last < options.offset) {
    return make_error(ErrorCode::InvalidArgument,
                      "--range {:?} is not FIRST-LAST or FIRST-, with FIRST <= LAST", text);
  }
  options.length = std::min(last, kMaxOffset) + 1 - options.offset;
  return {};
}

void show_transfer_progress(ProgressLine& progress, uint64_t done_bytes, uint64_t total_bytes) {
  if (total_bytes == 0) return progress.show_text(fmt::format("{} MiB", done_bytes / kMiB));
  if (total_bytes > kMiB) progress.show_count("MiB", done_bytes / kMiB, total_bytes / kMiB);
}

Result<uint64_t> copy_to_writer(InputFile& input, ObjectWriter& writer, gateway::Hasher& hasher) {
  const uint64_t total_bytes = input.get_size();
  if (total_bytes > kMaxPutSize) {
    return make_error(ErrorCode::InvalidArgument, "the file has {} bytes; the limit is {} GiB",
                      total_bytes, kMaxPutSize / kGiB);
  }
  // MD5 is slower than the transfer, so it has a thread that never waits for the next piece.
  constexpr ptrdiff_t kMaxUnhashedCount = 8;
  std::counting_semaphore<kMaxUnhashedCount> free_slots(kMaxUnhashedCount);
  net::ThreadPool hash_thread{net::ThreadPool::Serial()};
  ProgressLine progress;
  for (uint64_t done_bytes = 0;;) {
    const Result<Bytes> data = input.read(kMiB);
    RECKON_RETURN_IF_ERROR(data);
    done_bytes += data->size();
    if (data->size() < kMiB) {
      RECKON_RETURN_IF_ERROR(writer.write(*data));
      hash_thread.wait_until_idle();
      hasher.add_data(data->view());
      return done_bytes;
    }
    free_slots.acquire();
    hash_thread.submit([&, piece = *data] {
      hasher.add_data(piece.view());
      free_slots.release();
    });
    RECKON_RETURN_IF_ERROR(writer.write(*data));
    show_transfer_progress(progress, done_bytes, total_bytes);
  }
}

Result<void> copy_to_file(ObjectReader& reader, OutputFile& output, uint64_t total_bytes) {
  ProgressLine progress;
  for (uint64_t done_bytes = 0;;) {
    const Result<Bytes> data = reader.read();
    RECKON_RETURN_IF_ERROR(data);
    if (data->empty()) return output.commit();
    RECKON_RETURN_IF_ERROR(output.write(data->view()));
    done_bytes += data->size();
    if (done_bytes >= kMiB) show_transfer_progress(progress, done_bytes, total_bytes);
  }
}

Result<void> run_put(Client& client, const ObjectArgument& object, const PutArguments& arguments) {
  const Result<Metadata> metadata = parse_metadata(arguments.metadata);
  RECKON_RETURN_IF_ERROR(metadata);
  Result<InputFile> input = InputFile::open(arguments.path);
  RECKON_RETURN_IF_ERROR(input);
  PutOptions options{.metadata = *metadata,
                     .if_absent = arguments.if_absent,
                     .if_version = arguments.if_version,
                     .timeout = arguments.connection.timeout};
  if (arguments.expires_in) {
    options.expires_in = std::chrono::ceil<std::chrono::seconds>(*arguments.expires_in);
  }
  const std::unique_ptr<ObjectWriter> writer = client.open_writer(object.pool, object.key, options);
  // The tag is the S3 ETag, which backup tools compare with the MD5 of their copy.
  const std::unique_ptr<gateway::Hasher> md5 = gateway::Hasher::create("md5");
  const Result<uint64_t> size_bytes = copy_to_writer(*input, *writer, *md5);
  RECKON_RETURN_IF_ERROR(size_bytes);
  const Result<Version> version = writer->finish({.tag = encode_hex(md5->finish_digest())});
  RECKON_RETURN_IF_ERROR(version);
  if (arguments.prints_json) {
    print_json({{"key", object.key}, {"version", *version}, {"size_bytes", *size_bytes}});
  } else {
    fmt::print("stored {} bytes as version {}\n", *size_bytes, *version);
  }
  return {};
}

Result<void> run_get(Client& client, const ObjectArgument& object, const GetArguments& arguments) {
  if (arguments.prints_json && arguments.path == "-") {
    return make_error(ErrorCode::InvalidArgument, "--json needs a FILE other than standard output");
  }
  GetOptions options{.timeout = arguments.connection.timeout};
  if (arguments.range) RECKON_RETURN_IF_ERROR(parse_range(*arguments.range, options));
  OutputFile output(arguments.path);
  RECKON_RETURN_IF_ERROR(output.open_for_replacement());
  const Result<std::unique_ptr<ObjectReader>> reader =
      client.open_reader(object.pool, object.key, options);
  RECKON_RETURN_IF_ERROR(reader);
  const ObjectStat& stat = (*reader)->get_stat();
  RECKON_RETURN_IF_ERROR(copy_to_file(**reader, output, arguments.range ? 0 : stat.size_bytes));
  if (arguments.prints_json) print_json(make_object_json(object.key, stat));
  return {};
}

Result<void> run_stat(Client& client, const ObjectArgument& object,
                      const ObjectArguments& arguments) {
  const Result<ObjectStat> stat =
      client.stat(object.pool, object.key, {arguments.connection.timeout});
  RECKON_RETURN_IF_ERROR(stat);
  if (arguments.prints_json) {
    Json json = make_object_json(object.key, *stat);
    json["metadata"] = stat->metadata;
    print_json(json);
    return {};
  }
  std::vector<TableRow> rows = {{"key", object.key},
                                {"version", fmt::to_string(stat->version)},
                                {"size", fmt::format("{} bytes", stat->size_bytes)},
                                {"modified", format_wall_time(stat->modified_time)}};
  if (stat->expiry_time) rows.push_back({"expires", format_wall_time(*stat->expiry_time)});
  if (!stat->tag.empty()) rows.push_back({"tag", stat->tag});
  for (const auto& [name, value] : stat->metadata) {
    rows.push_back({"metadata", fmt::format("{}={}", name, value)});
  }
  print_table(rows);
  return {};
}

Result<void> run_locate(Client& client, const ObjectArgument& object,
                        const ObjectArguments& arguments) {
  const Result<ObjectLocation> location =
      client.locate(object.pool, object.key, {arguments.connection.timeout});
  RECKON_RETURN_IF_ERROR(location);
  const std::string pg = fmt::format("{}", PgId{{location->pool_id}, location->pg_index});
  if (arguments.prints_json) {
    print_json({{"epoch", location->epoch}, {"pg", pg}, {"replicas", location->node_ids}});
  } else {
    print_table(
        {{"epoch", fmt::to_string(location->epoch)},
         {"pg", pg},
         {"replicas", fmt::format("{} (primary first)", fmt::join(location->node_ids, " "))}});
  }
  return {};
}

void add_object_options(Command command, ObjectArguments& arguments) {
  command.add_option("POOL/KEY", arguments.object, "The object").set_required();
  command.add_connection_options(arguments.connection);
  command.add_json_flag(arguments.prints_json);
}

void add_put_command(Command root) {
  const Command put = root.add_subcommand(
      "put", "Store a file of up to 5 GiB as an object, atomically",
      "reckon put default/live/0001.ts 0001.ts --metadata content-type=video/mp2t\n"
      "reckon put default/live/0002.ts 0002.ts --expires-in 2m\n"
      "tar c clips | reckon put default/clips.tar - --if-absent");
  PutArguments& arguments = put.set_action(run_with_client<PutArguments, run_put>);
  add_object_options(put, arguments);
  put.add_option("FILE", arguments.path, "The content, or - for standard input").set_required();
  put.add_flag("--if-absent", arguments.if_absent, "Fail if the object exists")
      .exclude_option(put.add_option("--if-version", arguments.if_version,
                                     "Fail unless the object has this version"));
  put.add_option("--metadata", arguments.metadata, "Metadata entries").set_value_name("NAME=VALUE");
  put.add_duration_option("--expires-in", arguments.expires_in,
                          "Delete this version once it is this old, such as 90s or 7d");
}

void add_get_command(Command root) {
  const Command get = root.add_subcommand("get", "Copy an object to a file",
                                          "reckon get default/live/0001.ts 0001.ts\n"
                                          "reckon get default/live/0001.ts - --range 0-187");
  GetArguments& arguments = get.set_action(run_with_client<GetArguments, run_get>);
  add_object_options(get, arguments);
  get.add_option("FILE", arguments.path, "Replaced only on success; - for standard output")
      .set_required();
  get.add_option("--range", arguments.range, "Byte offsets, inclusive; LAST may be left out")
      .set_value_name("FIRST-LAST");
}

}  // namespace

void add_object_commands(Command root) {
  add_put_command(root);
  add_get_command(root);
  const Command stat = root.add_subcommand("stat", "Show an object's version, size and metadata",
                                           "reckon stat default/live/0001.ts --json");
  add_object_options(stat, stat.set_action(run_with_client<ObjectArguments, run_stat>));
  const Command locate = root.add_subcommand("locate", "Show the pg and storage nodes of a key",
                                             "reckon locate default/live/0001.ts --json");
  add_object_options(locate, locate.set_action(run_with_client<ObjectArguments, run_locate>));
}

}  // namespace reckon
