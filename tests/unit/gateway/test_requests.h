#pragma once

#include "gateway/s3/s3_error.h"
#include "http/http_message.h"

namespace reckon::gateway {

using Fields = std::vector<FieldList::Field>;

inline FieldList make_fields(const Fields& fields) {
  FieldList list;
  for (const auto& [name, value] : fields) list.add_field(name, value);
  return list;
}

// Returns "OK" for a success.
template <typename Expected>
std::string_view get_code(const Expected& result) {
  return result ? "OK" : result.error().code.name;
}

}  // namespace reckon::gateway
