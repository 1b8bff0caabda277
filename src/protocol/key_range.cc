#include "protocol/key_range.h"

#include <algorithm>

namespace reckon {

std::string get_prefix_end(std::string_view prefix) {
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  end.back() = static_cast<char>(static_cast<unsigned char>(end.back()) + 1);
  return end;
}

std::string get_key_successor(std::string_view key) { return std::string(key) + '\0'; }

std::optional<std::string_view> KeyRange::find_common_prefix(std::string_view key) const {
  if (delimiter.empty() || !key.starts_with(prefix)) return std::nullopt;
  const size_t offset = key.find(delimiter, prefix.size());
  if (offset == std::string_view::npos) return std::nullopt;
  return key.substr(0, offset + delimiter.size());
}

std::string KeyRange::get_next_start_key(std::string_view key) const {
  const std::optional<std::string_view> common_prefix = find_common_prefix(key);
  return common_prefix ? get_prefix_end(*common_prefix) : get_key_successor(key);
}

bool KeyRange::is_valid() const {
  // The successor of the longest key.
  constexpr size_t kMaxSize = 1 + kMaxNameSize + 1;
  return !prefix.empty() && prefix.front() != '\xff' && start_key >= prefix &&
         std::max({prefix.size(), start_key.size(), delimiter.size()}) <= kMaxSize;
}

}  // namespace reckon
