#pragma once

#include <vector>

#include "common/result.h"

namespace reckon {

struct HttpErrorCode {
  // As S3 spells it.
  std::string_view name;
  unsigned http_status = 0;

  friend bool operator==(const HttpErrorCode&, const HttpErrorCode&) = default;
};

inline constexpr HttpErrorCode kIncompleteBody{"IncompleteBody", 400};
inline constexpr HttpErrorCode kInvalidRequest{"InvalidRequest", 400};
inline constexpr HttpErrorCode kInvalidUri{"InvalidURI", 400};
inline constexpr HttpErrorCode kNotImplemented{"NotImplemented", 501};
inline constexpr HttpErrorCode kRequestHeaderSectionTooLarge{"RequestHeaderSectionTooLarge", 400};
inline constexpr HttpErrorCode kRequestTimeout{"RequestTimeout", 400};

struct HttpError {
  HttpErrorCode code;
  std::string message;
  // Added to the response.
  std::vector<std::pair<std::string, std::string>> headers;
};

template <typename T>
using HttpResult = tl::expected<T, HttpError>;

template <typename... Arguments>
tl::unexpected<HttpError> make_http_error(HttpErrorCode code,
                                          fmt::format_string<Arguments...> format,
                                          Arguments&&... arguments) {
  return tl::unexpected(
      HttpError{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

template <typename T>
tl::unexpected<HttpError> forward_error(const HttpResult<T>& result) {
  return tl::unexpected(result.error());
}

}  // namespace reckon
