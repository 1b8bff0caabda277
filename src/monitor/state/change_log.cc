#include "monitor/state/change_log.h"

#include <algorithm>

namespace reckon {
namespace {

const AdminChange* find_first_entry(const std::deque<AdminChange>& entries, uint64_t min_number,
                                    const auto& is_selected) {
  const auto entry =
      std::find_if(std::ranges::lower_bound(entries, min_number, {}, &AdminChange::number),
                   entries.end(), is_selected);
  return entry == entries.end() ? nullptr : &*entry;
}

}  // namespace

void ChangeLog::append_change(AdminChange change) {
  change.number = next_number++;
  entries.push_back(std::move(change));
  if (entries.size() <= kMaxEntryCount) return;
  last_dropped_number = std::max(last_dropped_number, entries.front().number);
  entries.pop_front();
}

Result<const AdminChange*> ChangeLog::find_change(ChangeId id) const {
  if (id.min_number == 0 || id.min_number > next_number) {
    return make_error(ErrorCode::InvalidArgument,
                      "no monitor issued a change id with min_number={}", id.min_number);
  }
  const AdminChange* const entry = find_first_entry(
      entries, id.min_number, [&](const AdminChange& change) { return change.origin.id == id; });
  if (entry != nullptr || id.min_number > last_dropped_number) return entry;
  return make_error(ErrorCode::OutcomeUnknown,
                    "the request is older than the last {} admin changes, and may have been "
                    "executed; check its effect before you repeat it",
                    kMaxEntryCount);
}

const AdminChange* ChangeLog::find_deletion_end(const AdminChange& start) const {
  return find_first_entry(entries, start.number, [&](const AdminChange& change) {
    return change.ends_deletion && change.pool->id == start.pool->id;
  });
}

}  // namespace reckon
