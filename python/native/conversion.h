#pragma once

// Conversion between Python and C++ values. Every function needs the GIL, and throws to raise a
// Python exception. `name` is the parameter name for error messages.

#include <pybind11/pybind11.h>

#include "reckon/types.h"

namespace reckon::python {

namespace py = pybind11;

// Accepts bytes, or a str, which it encodes as UTF-8 with the surrogateescape handler.
std::string parse_text(py::handle value, std::string_view name);
uint64_t parse_unsigned(py::handle value, std::string_view name);
std::optional<uint64_t> parse_optional_unsigned(py::handle value, std::string_view name);
std::chrono::nanoseconds parse_timeout(py::handle seconds);
// Accepts a number, which it rounds up, or None.
std::optional<std::chrono::seconds> parse_expires_in(py::handle seconds);
// Accepts a mapping or None.
Metadata parse_metadata(py::handle mapping);
// `buffer` must be contiguous. Copying lets the caller reuse it, and lets the client's threads free
// the data without the GIL.
Bytes copy_buffer(const py::buffer& buffer);

// The inverse of parse_text().
py::object convert_text(std::string_view text);
py::object convert_version(Version version);
py::object convert_stat(const ObjectStat& stat);
// Returns the content as bytes.
py::object convert_object_data(const Object& object);
py::object convert_object(const Object& object);
// These return (entries, next_start_after).
py::object convert_key_page(const ListPage& page);
py::object convert_object_page(const ListPage& page);

// Raises the exception of a signal handler that interrupted the call, or else `error`.
[[noreturn]] void raise_error(const Error& error);

}  // namespace reckon::python
