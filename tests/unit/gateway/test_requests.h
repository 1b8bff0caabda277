#pragma once

#include "gateway/http_message.h"

namespace reckon::gateway {

using Fields = std::vector<FieldList::Field>;

inline FieldList make_fields(const Fields& fields) {
  FieldList list;
  for (const auto& [name, value] : fields) list.add_field(name, value);
  return list;
}

// Returns "OK" for a success.
template <typename T>
std::string_view get_code(const S3Result<T>& result) {
  return result ? "OK" : result.error().code.name;
}

}  // namespace reckon::gateway
