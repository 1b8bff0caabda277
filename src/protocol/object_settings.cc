#include "protocol/object_settings.h"

#include <absl/strings/ascii.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "common/codec.h"

namespace reckon {

bool is_setting_name(std::string_view name, std::string_view setting_name) {
  return name.size() >= setting_name.size() &&
         boost::iequals(boost::trim_copy(std::string(name)), setting_name);
}

Metadata::const_iterator find_setting(const Metadata& metadata, std::string_view setting_name) {
  return std::ranges::find_if(
      metadata, [&](const auto& entry) { return is_setting_name(entry.first, setting_name); });
}

void erase_setting(Metadata& metadata, std::string_view setting_name) {
  std::erase_if(metadata,
                [&](const auto& entry) { return is_setting_name(entry.first, setting_name); });
}

bool is_private_object(const Metadata& metadata) {
  return find_setting(metadata, kAclName) != metadata.end();
}

void mark_object_private(Metadata& metadata) {
  if (!is_private_object(metadata)) metadata.emplace(kAclName, kPrivateAcl);
}

bool is_valid_storage_class(std::string_view name) {
  return !name.empty() && name.size() <= kMaxStorageClassSize &&
         std::ranges::all_of(name, [](char byte) {
           return absl::ascii_isalnum(byte) || byte == '_' || byte == '-' || byte == '.';
         });
}

std::string find_storage_class(const Metadata& metadata) {
  const auto entry = metadata.find(kStorageClassName);
  return entry != metadata.end() && is_valid_storage_class(entry->second) ? entry->second : "";
}

std::string find_storage_class(const Bytes& encoded_metadata) {
  // Most puts need no decoding.
  if (encoded_metadata.view().find(kStorageClassName) == std::string_view::npos) return "";
  return find_storage_class(decode<Metadata>(encoded_metadata).value_or(Metadata()));
}

bool is_access_restriction(const StoredObject& current, const StoredObject& next) {
  const auto decode_entries = [](const Bytes& encoded) {
    return encoded.empty() ? Metadata() : decode<Metadata>(encoded);
  };
  Result<Metadata> allowed = decode_entries(current.metadata);
  const Result<Metadata> entries = decode_entries(next.metadata);
  if (!current.info.exists() || !allowed || !entries) return false;
  mark_object_private(*allowed);
  return std::ranges::includes(*allowed, *entries) &&
         next.metadata.size() <= get_encoded_size(*allowed) && next.data == current.data &&
         next.info.kind == current.info.kind && next.info.size_bytes == current.info.size_bytes &&
         next.info.tag == current.info.tag && next.info.modified_time == current.info.modified_time;
}

}  // namespace reckon
