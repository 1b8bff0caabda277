#pragma once

// The encoding of a value that outlives its process: a two-byte version marker, then the encoding
// of common/codec.h.
//
// Version 1 values have no marker and start with a minimal LEB128 integer. The marker is the
// version as a LEB128 integer with a redundant zero byte, so the two cannot be confused, and values
// of both versions can share a file.

#include "common/codec.h"

namespace reckon {

inline constexpr uint8_t kStoredValueVersion = 2;
inline constexpr size_t kVersionMarkerSize = 2;

template <typename T>
size_t get_stored_size(const T& value) {
  return kVersionMarkerSize + get_encoded_size(value);
}

// Writes get_stored_size(value) bytes to `destination`.
template <typename T>
void encode_stored_to(const T& value, char* destination) {
  destination[0] = static_cast<char>(0x80 | kStoredValueVersion);
  destination[1] = 0;
  encode_to(value, destination + kVersionMarkerSize);
}

template <typename T>
Bytes encode_stored(const T& value) {
  return Bytes::create(get_stored_size(value), [&](char* data) { encode_stored_to(value, data); });
}

inline int get_stored_version(std::string_view input) {
  const bool has_marker =
      input.size() >= kVersionMarkerSize && (input[0] & 0x80) != 0 && input[1] == 0;
  return has_marker ? input[0] & 0x7f : 1;
}

namespace codec_internal {

template <typename T>
Result<T> read_stored(std::string_view input, const Bytes* owner) {
  const int version = get_stored_version(input);
  if (version == 1) return Reader<Layout::Version1>(input, owner).read_all<T>();
  if (version != kStoredValueVersion) {
    return make_error(ErrorCode::ProtocolError,
                      "a stored value has format version {}, but this release reads at most {}",
                      version, kStoredValueVersion);
  }
  return Reader<Layout::Extensible>(input, owner, kVersionMarkerSize).read_all<T>();
}

}  // namespace codec_internal

// These are like decode(), for a value of any released version.
template <typename T>
Result<T> decode_stored(const Bytes& input) {
  return codec_internal::read_stored<T>(input.view(), &input);
}

template <typename T>
Result<T> decode_stored(std::string_view input) {
  return codec_internal::read_stored<T>(input, nullptr);
}

}  // namespace reckon
