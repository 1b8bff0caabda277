#include "pg/read/undecided_keys.h"

namespace reckon {
namespace {

// Returns whether `key` is in a common prefix that is listed whether or not `key` exists.
bool is_in_listed_prefix(const ListRequest& request, const KeySet& undecided_keys,
                         const KeyBatch& batch, std::string_view key) {
  const std::optional<std::string_view> prefix = request.range.find_common_prefix(key);
  if (!prefix) return false;
  const auto entry = std::ranges::lower_bound(batch.entries, *prefix, {}, &KeyEntry::key);
  return request.known_prefixes.contains(*prefix) ||
         (entry != batch.entries.end() && entry->key.starts_with(*prefix) &&
          !undecided_keys.contains(entry->key));
}

tl::unexpected<Error> make_undecided_error(std::string_view key) {
  return make_error(
      ErrorCode::Unavailable,
      "the last write of {} is undecided while its pg is read-only; see `reckon status`",
      get_key_space(key) == KeySpace::Object ? fmt::format("key {:?}", key.substr(1))
                                             : "an upload");
}

}  // namespace

Result<ListResult> truncate_at_undecided_key(const ListRequest& request,
                                             const KeySet& undecided_keys, ListResult result) {
  KeyBatch& batch = result.batch;
  for (const std::string& key : undecided_keys) {
    if (request.lists_uploads) {
      // Only the undecided marker itself has the name of its object.
      if (get_key_space(key) == KeySpace::Upload) return make_undecided_error(key);
      continue;
    }
    if ((request.end_key && key >= *request.end_key) ||
        (batch.next_key && key >= *batch.next_key)) {
      break;
    }
    if (key < request.range.start_key || !key.starts_with(request.range.prefix) ||
        is_in_listed_prefix(request, undecided_keys, batch, key)) {
      continue;
    }
    if (key == request.range.start_key) return make_undecided_error(key);
    std::erase_if(batch.entries, [&](const KeyEntry& entry) { return entry.key >= key; });
    batch.next_key = key;
  }
  return result;
}

}  // namespace reckon
