#include "monitor/state/change_executor.h"

#include <spdlog/spdlog.h>

namespace reckon {
namespace {

// With ChangeLog::kMaxEntryCount, this bounds the size of the log in a snapshot.
constexpr size_t kMaxDescriptionSize = 256;

}  // namespace

ChangeId ChangeExecutor::generate_change_id() const {
  return {context_.scheduler.generate_random(), context_.state.get_change_log().next_number};
}

Task<Result<ChangeId>> ChangeExecutor::handle_request(BeginChangeRequest /*request*/) {
  // Without a quorum the sender fails here, where it is certain that the change had no effect.
  RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  co_return generate_change_id();
}

Task<Result<std::vector<AdminChange>>> ChangeExecutor::handle_request(ListChangesRequest request) {
  RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  const std::deque<AdminChange>& entries = context_.state.get_change_log().entries;
  co_return std::vector(entries.end() - std::min<ptrdiff_t>(request.max_count, std::ssize(entries)),
                        entries.end());
}

Task<Result<AdminChange>> ChangeExecutor::commit_change(ChangeOrigin origin,
                                                        std::string description, Edit edit) {
  if (description.size() > kMaxDescriptionSize) {
    description = description.substr(0, kMaxDescriptionSize) + "...";
  }
  const ReplicatedState& state = context_.state;
  bool is_repeated = true;
  const Result<Epoch> epoch = co_await edits_.commit_edit([&](StateDraft& draft) -> Result<void> {
    const Result<const AdminChange*> original = state.get_change_log().find_change(origin.id);
    RECKON_RETURN_IF_ERROR(original);
    is_repeated = *original != nullptr || draft.has_new_change(origin.id);
    if (is_repeated) return {};
    AdminChange change{.time = context_.scheduler.get_wall_time(),
                       .origin = origin,
                       .description = std::move(description)};
    if (const Result<void> result = edit(draft, change); !result) change.error = result.error();
    draft.add_change(std::move(change));
    return {};
  });
  RECKON_CO_RETURN_IF_ERROR(epoch);
  const Result<const AdminChange*> entry = state.get_change_log().find_change(origin.id);
  RECKON_CO_RETURN_IF_ERROR(entry);
  const AdminChange change = **entry;
  if (is_repeated) {
    RECKON_COUNT_EVENT("monitor_admin_change_repeated");
  } else {
    spdlog::info("admin change number={} key={:?} description={:?} result={}", change.number,
                 change.origin.key_name, change.description,
                 change.error ? get_error_name(change.error->code) : "ok");
  }
  if (change.error) co_return tl::unexpected(*change.error);
  RECKON_CO_RETURN_IF_ERROR(co_await confirmer_.confirm_commits());
  co_return change;
}

Task<Result<Epoch>> ChangeExecutor::commit_edit(ChangeOrigin origin, std::string description,
                                                EditQueue::Edit edit) {
  const Result<AdminChange> change =
      co_await commit_change(std::move(origin), std::move(description),
                             [&](StateDraft& draft, AdminChange&) { return edit(draft); });
  RECKON_CO_RETURN_IF_ERROR(change);
  co_return change->epoch;
}

}  // namespace reckon
