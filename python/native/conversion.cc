#include "conversion.h"

#include <fmt/format.h>

#include "common/huge_pages.h"
#include "gil.h"
#include "net/thread_pool.h"

namespace reckon::python {
namespace {

// Releasing the GIL for a shorter copy would cost more than it lets other threads gain.
constexpr size_t kMaxCopySizeWithGil = 1 << 20;

py::object adopt_reference(PyObject* object) {
  if (object == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(object);
}

[[noreturn]] void raise_type_error(py::handle value, std::string_view name,
                                   std::string_view expected_type) {
  throw py::type_error(
      fmt::format("{} must be {}, not {}", name, expected_type, Py_TYPE(value.ptr())->tp_name));
}

[[noreturn]] void raise_range_error(py::handle value, std::string_view name,
                                    std::string_view expected_range) {
  raise_error(
      {ErrorCode::InvalidArgument,
       fmt::format("{} is {}; it must be {}", name, std::string(py::repr(value)), expected_range)});
}

using FloatSeconds = std::chrono::duration<double>;

FloatSeconds parse_positive_seconds(py::handle seconds, std::string_view name) {
  if (!PyNumber_Check(seconds.ptr())) raise_type_error(seconds, name, "a number of seconds");
  const double value = py::float_(py::reinterpret_borrow<py::object>(seconds));
  if (!(value > 0)) raise_range_error(seconds, name, "positive");
  return FloatSeconds(value);
}

py::object import_type(const char* name) { return py::module_::import("reckon._types").attr(name); }

py::object make_page(const py::list& entries, const ListPage& page) {
  if (!page.next_start_after) return py::make_tuple(entries, py::none());
  return py::make_tuple(entries, py::bytes(*page.next_start_after));
}

// The page faults of `destination` take as long as the transfer, so several threads share them.
void copy_to_new_buffer(std::string_view data, char* destination) {
  constexpr size_t kPieceSize = 8 * kMiB;
  constexpr size_t kMaxThreadCount = 8;
  request_huge_pages({destination, data.size()});
  if (data.size() < 2 * kPieceSize) {
    data.copy(destination, data.size());
    return;
  }
  net::ThreadPool threads(kMaxThreadCount);
  for (size_t offset = 0; offset < data.size(); offset += kPieceSize) {
    threads.submit([=] { data.copy(destination + offset, kPieceSize, offset); });
  }
  threads.wait_until_idle();
}

}  // namespace

std::string parse_text(py::handle value, std::string_view name) {
  if (PyBytes_Check(value.ptr())) return py::reinterpret_borrow<py::bytes>(value);
  if (!PyUnicode_Check(value.ptr())) raise_type_error(value, name, "str or bytes");
  return py::bytes(
      adopt_reference(PyUnicode_AsEncodedString(value.ptr(), "utf-8", "surrogateescape")));
}

uint64_t parse_unsigned(py::handle value, std::string_view name) {
  if (!PyIndex_Check(value.ptr())) raise_type_error(value, name, "int");
  const uint64_t number =
      PyLong_AsUnsignedLongLong(adopt_reference(PyNumber_Index(value.ptr())).ptr());
  if (PyErr_Occurred() == nullptr) return number;
  PyErr_Clear();
  raise_range_error(value, name, "from 0 to 2**64 - 1");
}

std::optional<uint64_t> parse_optional_unsigned(py::handle value, std::string_view name) {
  if (value.is_none()) return std::nullopt;
  return parse_unsigned(value, name);
}

std::chrono::nanoseconds parse_timeout(py::handle seconds) {
  return std::chrono::ceil<std::chrono::nanoseconds>(
      std::min<FloatSeconds>(parse_positive_seconds(seconds, "timeout"), std::chrono::years(1)));
}

std::optional<std::chrono::seconds> parse_expires_in(py::handle seconds) {
  if (seconds.is_none()) return std::nullopt;
  const FloatSeconds value = parse_positive_seconds(seconds, "expires_in");
  if (value > kMaxExpiresIn) {
    raise_range_error(seconds, "expires_in", fmt::format("at most {}", kMaxExpiresIn.count()));
  }
  return std::chrono::ceil<std::chrono::seconds>(value);
}

Metadata parse_metadata(py::handle mapping) {
  if (mapping.is_none()) return {};
  if (!py::hasattr(mapping, "items")) raise_type_error(mapping, "metadata", "a mapping");
  Metadata metadata;
  for (const auto [name, value] : py::dict(py::reinterpret_borrow<py::object>(mapping))) {
    metadata.emplace(parse_text(name, "a metadata name"), parse_text(value, "a metadata value"));
  }
  return metadata;
}

Bytes copy_buffer(const py::buffer& buffer) {
  const py::buffer_info info = buffer.request();
  const std::string_view data(static_cast<const char*>(info.ptr), info.size * info.itemsize);
  return Bytes::create(data.size(),
                       [&](char* destination) { copy_to_new_buffer(data, destination); });
}

py::object convert_text(std::string_view text) {
  return adopt_reference(PyUnicode_DecodeUTF8(text.data(), text.size(), "surrogateescape"));
}

py::object convert_version(Version version) { return py::int_(version); }

py::object convert_stat(const ObjectStat& stat) {
  const py::dict metadata;
  for (const auto& [name, value] : stat.metadata) {
    metadata[convert_text(name)] = convert_text(value);
  }
  const FloatSeconds modified_time = stat.modified_time.time_since_epoch();
  py::object expiry_time = py::none();
  if (stat.expiry_time) {
    expiry_time = py::float_(FloatSeconds(stat.expiry_time->time_since_epoch()).count());
  }
  return import_type("ObjectStat")(stat.version, stat.size_bytes, modified_time.count(),
                                   convert_text(stat.tag), metadata, expiry_time);
}

py::object convert_object_data(const Object& object) {
  const std::string_view data = object.data.view();
  py::object bytes = adopt_reference(PyBytes_FromStringAndSize(nullptr, data.size()));
  char* const destination = PyBytes_AS_STRING(bytes.ptr());
  std::optional<GilRelease> release;
  if (data.size() > kMaxCopySizeWithGil) release.emplace();
  copy_to_new_buffer(data, destination);
  return bytes;
}

py::object convert_object(const Object& object) {
  return import_type("Object")(convert_object_data(object), convert_stat(object.stat));
}

py::object convert_key_page(const ListPage& page) {
  std::vector<std::string_view> keys(page.common_prefixes.begin(), page.common_prefixes.end());
  for (const ListedObject& object : page.objects) keys.push_back(object.key);
  std::ranges::sort(keys);
  py::list entries;
  for (const std::string_view key : keys) entries.append(convert_text(key));
  return make_page(entries, page);
}

py::object convert_object_page(const ListPage& page) {
  const py::object listed_object_type = import_type("ListedObject");
  py::list entries;
  for (const ListedObject& object : page.objects) {
    entries.append(listed_object_type(convert_text(object.key), convert_stat(object.stat)));
  }
  return make_page(entries, page);
}

void raise_error(const Error& error) {
  if (PyErr_Occurred() == nullptr) {
    const py::object error_type =
        py::module_::import("reckon._errors").attr("get_error_type")(get_error_name(error.code));
    const py::object message = adopt_reference(
        PyUnicode_DecodeUTF8(error.message.data(), error.message.size(), "backslashreplace"));
    PyErr_SetObject(error_type.ptr(), message.ptr());
  }
  throw py::error_already_set();
}

}  // namespace reckon::python
