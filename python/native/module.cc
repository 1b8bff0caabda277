// The module reckon._native. python/reckon/_native.pyi declares its types.

#include <pybind11/stl.h>

#include "call.h"
#include "sdk/seekable_reader.h"

namespace reckon::python {
namespace {

using ClientPointer = std::shared_ptr<ClientHandle>;
using ReaderPointer = std::shared_ptr<StreamHandle<SeekableReader>>;
using WriterPointer = std::shared_ptr<StreamHandle<ObjectWriter>>;

template <typename Stream>
py::object wrap_stream(ClientPointer client, std::unique_ptr<Stream> stream) {
  return py::cast(std::make_shared<StreamHandle<Stream>>(std::move(client), std::move(stream)));
}

py::object wrap_reader(ClientPointer client, std::unique_ptr<ObjectReader> reader) {
  return wrap_stream(std::move(client), std::unique_ptr<SeekableReader>(
                                            static_cast<SeekableReader*>(reader.release())));
}

py::object convert_piece(Bytes data) { return py::memoryview(py::cast(std::move(data))); }

PutOptions parse_put_options(py::handle metadata, py::handle tag, bool if_absent,
                             py::handle if_version, py::handle timeout, py::handle expires_in) {
  return {parse_metadata(metadata),
          parse_text(tag, "tag"),
          if_absent,
          parse_optional_unsigned(if_version, "if_version"),
          parse_timeout(timeout),
          parse_expires_in(expires_in)};
}

GetOptions parse_get_options(py::handle offset, py::handle length, py::handle timeout) {
  return {parse_unsigned(offset, "offset"), parse_optional_unsigned(length, "length"),
          parse_timeout(timeout)};
}

std::unique_ptr<Call> bind_put(const ClientPointer& client, py::handle pool, py::handle key,
                               const py::buffer& data, const PutOptions& options) {
  return bind_call(client, &Client::put, &Client::put_async, convert_version,
                   parse_text(pool, "pool"), parse_text(key, "key"), copy_buffer(data), options);
}

template <auto convert>
std::unique_ptr<Call> bind_get(const ClientPointer& client, py::handle pool, py::handle key,
                               py::handle offset, py::handle length, py::handle timeout) {
  return bind_call(client, &Client::get, &Client::get_async, convert, parse_text(pool, "pool"),
                   parse_text(key, "key"), parse_get_options(offset, length, timeout));
}

std::unique_ptr<Call> bind_stat(const ClientPointer& client, py::handle pool, py::handle key,
                                py::handle timeout) {
  return bind_call(client, &Client::stat, &Client::stat_async, convert_stat,
                   parse_text(pool, "pool"), parse_text(key, "key"),
                   StatOptions{parse_timeout(timeout)});
}

std::unique_ptr<Call> bind_delete(const ClientPointer& client, py::handle pool, py::handle key,
                                  py::handle if_version, py::handle timeout) {
  const RemoveOptions options{parse_optional_unsigned(if_version, "if_version"),
                              parse_timeout(timeout)};
  return bind_call(client, &Client::remove, &Client::remove_async, convert_version,
                   parse_text(pool, "pool"), parse_text(key, "key"), options);
}

template <auto convert>
std::unique_ptr<Call> bind_list(const ClientPointer& client, py::handle pool, py::handle prefix,
                                py::handle delimiter, py::handle start_after, py::handle timeout) {
  return bind_call(client, &Client::list, &Client::list_async, convert, parse_text(pool, "pool"),
                   ListOptions{.prefix = parse_text(prefix, "prefix"),
                               .delimiter = parse_text(delimiter, "delimiter"),
                               .start_after = parse_text(start_after, "start_after"),
                               .timeout = parse_timeout(timeout)});
}

std::unique_ptr<Call> bind_open_reader(const ClientPointer& client, py::handle pool, py::handle key,
                                       py::handle offset, py::handle length, py::handle timeout) {
  return bind_call(client, &Client::open_reader, &Client::open_reader_async,
                   std::bind_front(wrap_reader, client), parse_text(pool, "pool"),
                   parse_text(key, "key"), parse_get_options(offset, length, timeout));
}

py::object open_writer(const ClientPointer& client, py::handle pool, py::handle key,
                       const PutOptions& options) {
  return wrap_stream(client, client->get_client().open_writer(parse_text(pool, "pool"),
                                                              parse_text(key, "key"), options));
}

std::unique_ptr<Call> bind_read(const ReaderPointer& reader) {
  return bind_call(reader, &ObjectReader::read, &ObjectReader::read_async, convert_piece);
}

std::unique_ptr<Call> bind_read_at(const ReaderPointer& reader, uint64_t position) {
  return bind_call(reader, &SeekableReader::read_at, &SeekableReader::read_at_async, convert_piece,
                   position);
}

std::unique_ptr<Call> bind_write(const WriterPointer& writer, const py::buffer& data) {
  return bind_call(
      writer, &ObjectWriter::write, &ObjectWriter::write_async, [] { return py::none(); },
      copy_buffer(data));
}

std::unique_ptr<Call> bind_finish(const WriterPointer& writer) {
  return bind_call(writer, &ObjectWriter::finish, &ObjectWriter::finish_async, convert_version,
                   FinishOptions{});
}

void translate_system_error(std::exception_ptr exception) {
  try {
    std::rethrow_exception(std::move(exception));
  } catch (const std::system_error& error) {
    PyErr_SetObject(PyExc_OSError, py::make_tuple(error.code().value(), error.what()).ptr());
  }
}

void define_calls(const py::module_& module) {
  py::class_<CompletionQueue, std::shared_ptr<CompletionQueue>>(module, "CompletionQueue")
      .def(py::init())
      .def("get_descriptor", &CompletionQueue::get_descriptor)
      .def("take_call_ids", &CompletionQueue::take_call_ids);
  py::class_<Call>(module, "Call")
      .def("run", &Call::run)
      .def("start", &Call::start)
      .def("take_result", &Call::take_result);
}

void define_streams(const py::module_& module) {
  py::class_<Bytes>(module, "_Buffer", py::buffer_protocol()).def_buffer([](const Bytes& data) {
    return py::buffer_info(reinterpret_cast<const uint8_t*>(data.data()), data.size());
  });
  py::class_<StreamHandle<SeekableReader>, ReaderPointer>(module, "Reader")
      .def("get_stat",
           [](const ReaderPointer& reader) { return convert_stat(reader->stream->get_stat()); })
      .def("read", bind_read)
      .def("read_at", bind_read_at);
  py::class_<StreamHandle<ObjectWriter>, WriterPointer>(module, "Writer")
      .def("write", bind_write)
      .def("finish", bind_finish);
}

void define_client(const py::module_& module) {
  module.attr("DEFAULT_TIMEOUT") = std::chrono::duration<double>(kDefaultTimeout).count();
  module.attr("MAX_PUT_SIZE") = kMaxPutSize;
  py::class_<PutOptions>(module, "PutOptions").def(py::init(&parse_put_options));
  py::class_<ClientHandle, ClientPointer>(module, "Client")
      .def(py::init<std::string, size_t>())
      .def("close", &ClientHandle::close)
      .def("get_epoch", [](const ClientHandle& handle) { return handle.get_client().get_epoch(); })
      .def("put", bind_put)
      .def("get", bind_get<convert_object_data>)
      .def("get_object", bind_get<convert_object>)
      .def("stat", bind_stat)
      .def("delete", bind_delete)
      .def("list_keys", bind_list<convert_key_page>)
      .def("list_objects", bind_list<convert_object_page>)
      .def("open_reader", bind_open_reader)
      .def("open_writer", open_writer);
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  py::register_local_exception_translator(translate_system_error);
  define_calls(module);
  define_streams(module);
  define_client(module);
  Py_AtExit(ClientHandle::close_remaining_clients);
}

}  // namespace reckon::python
