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

std::optional<Result<Epoch>> ChangeLog::find_deletion_result(const AdminChange& start) const {
  const auto find_later_entry = [&](bool AdminChange::* flag) {
    return find_first_entry(entries, start.number + 1, [&](const AdminChange& change) {
      return change.*flag && change.pool->id == start.pool->id;
    });
  };
  const AdminChange* const end = find_later_entry(&AdminChange::ends_deletion);
  if (end == nullptr) return std::nullopt;
  if (end->error) return tl::unexpected(*end->error);
  if (start.advances_deletion && find_later_entry(&AdminChange::advances_deletion) == nullptr) {
    return end->epoch;
  }
  return make_error(ErrorCode::PoolNotFound, "pool {:?} was deleted by another request",
                    start.pool->name);
}

}  // namespace reckon
