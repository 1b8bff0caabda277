#include "monitor/admin/membership_service.h"

#include <absl/cleanup/cleanup.h>

namespace reckon {
namespace {

std::vector<MonitorInfo> make_monitor_list(const paxos::Members& members) {
  std::vector<MonitorInfo> monitors;
  for (const auto& [id, address] : members) monitors.push_back({id, address});
  return monitors;
}

// Returns whether the sender takes `result` to mean that the change will never take effect.
bool is_final_refusal(const Result<void>& result) {
  return has_error_code(result, ErrorCode::InvalidArgument) ||
         has_error_code(result, ErrorCode::NotFound) || has_error_code(result, ErrorCode::Unsafe);
}

Result<void> check_completion(const Result<void>& completion) {
  if (completion) return {};
  return make_error(ErrorCode::OutcomeUnknown, "the change is in effect but not complete: {}",
                    completion.error().message);
}

}  // namespace

std::vector<MonitorInfo> list_monitors(const paxos::Replica& replica) {
  return make_monitor_list(replica.get_members());
}

MembershipService::MembershipService(const MonitorContext& context, EditQueue& edits,
                                     CommitConfirmer& confirmer, ChangeExecutor& changes)
    : context_(context), edits_(edits), confirmer_(confirmer), changes_(changes) {
  // The previous leader may have changed the Paxos membership but not the map.
  if (list_monitors(context.replica) != context.state.get_map()->get_settings().monitors) {
    std::ignore = edits.commit_edit(std::bind_front(&MembershipService::copy_paxos_members, this));
  }
}

Task<Result<Epoch>> MembershipService::handle_request(ChangeMonitorsRequest request) {
  const std::string description =
      request.address ? fmt::format("add monitor {} at {:?}", request.id, *request.address)
                      : fmt::format("remove monitor {}", request.id);
  const Result<const AdminChange*> original =
      context_.state.get_change_log().find_change(request.origin.id);
  // A deposed leader lacks the ids that its successor has issued.
  if (!original) RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  RECKON_CO_RETURN_IF_ERROR(original);
  if (*original == nullptr) {
    if (std::exchange(is_changing_, true)) {
      co_return make_error(ErrorCode::OutcomeUnknown, "a change of the monitors is in progress");
    }
    const absl::Cleanup end_change = [this] { is_changing_ = false; };
    const paxos::MemberChange change{request.id, request.address};
    const Result<void> result = co_await advance_change(change);
    if (is_final_refusal(result) ||
        (request.is_last_attempt && has_error_code(result, ErrorCode::Unavailable))) {
      co_return co_await log_change(request.origin, description, result);
    }
    RECKON_CO_RETURN_IF_ERROR(result);
  }
  co_return co_await log_change(request.origin, description, {});
}

Task<Result<Epoch>> MembershipService::log_change(ChangeOrigin origin, std::string description,
                                                  Result<void> result) {
  co_return co_await changes_.commit_edit(
      std::move(origin), std::move(description),
      [&](StateDraft& draft) { return result ? copy_paxos_members(draft) : result; });
}

Task<Result<void>> MembershipService::advance_change(paxos::MemberChange change) {
  paxos::Replica& replica = context_.replica;
  const Result<paxos::Members> members = paxos::apply_member_change(replica.get_members(), change);
  RECKON_CO_RETURN_IF_ERROR(members);
  if (*members != replica.get_members()) {
    RECKON_CO_RETURN_IF_ERROR(validate_members(*members));
    RECKON_CO_RETURN_IF_ERROR(replica.prepare_member_change(change));
    // The sender of the previous change may have given up before it was witnessed.
    RECKON_CO_RETURN_IF_ERROR(co_await confirm_by_witnesses());
    if (members->size() == paxos::kMaxMemberCount) {
      RECKON_CO_RETURN_IF_ERROR(co_await confirm_by_every_node());
    }
    const Future<Result<void>> commit;
    replica.change_members(change, commit.get_callback());
    RECKON_CO_RETURN_IF_ERROR(co_await commit);
    RECKON_CO_RETURN_IF_ERROR(
        co_await edits_.commit_edit(std::bind_front(&MembershipService::copy_paxos_members, this)));
  }
  Result<void> completion = replica.check_members_current();
  if (completion) completion = co_await confirm_by_witnesses();
  co_return check_completion(completion);
}

// Two old disks are a minority of five monitors, but a majority of the former three.
Task<Result<void>> MembershipService::confirm_by_witnesses() {
  const ConfirmationRule rule{.needs_witnesses = true};
  if (co_await confirmer_.confirm_commits(rule)) co_return {};
  co_return make_error(ErrorCode::Unavailable,
                       "at least half of the storage nodes, and as many as a pool has replicas, "
                       "must be up to witness a change of the monitors");
}

// Those two disks can have any earlier map, and half of the current nodes need not include one of a
// majority of its nodes.
Task<Result<void>> MembershipService::confirm_by_every_node() {
  const ConfirmationRule rule{.needs_witnesses = true, .needs_every_node = true};
  const Result<void> result = co_await confirmer_.confirm_commits(rule);
  if (result) co_return {};
  co_return make_error(ErrorCode::Unavailable,
                       "every storage node must witness the addition of a fifth monitor, but {}; "
                       "start each, or stop it for good and run `reckon node lost`",
                       result.error().message);
}

Result<void> MembershipService::validate_members(const paxos::Members& members) const {
  return MapEditor(context_.state.get_map()).set_monitors(make_monitor_list(members));
}

Task<Result<Epoch>> MembershipService::handle_request(ReplaceMonitorRequest request) {
  const MonitorInfo& monitor = request.monitor;
  const std::string description =
      fmt::format("move monitor {} to {:?}", monitor.id, monitor.address);
  while (is_changing_) co_await sleep_for(context_.scheduler, context_.options.paxos.tick_interval);
  const Result<const AdminChange*> original =
      context_.state.get_change_log().find_change(request.origin.id);
  if (!original) RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  RECKON_CO_RETURN_IF_ERROR(original);
  if (*original == nullptr) {
    is_changing_ = true;
    const absl::Cleanup end_change = [this] { is_changing_ = false; };
    const Result<void> result = co_await replace_paxos_member(monitor);
    if (is_final_refusal(result) || has_error_code(result, ErrorCode::Unavailable)) {
      co_return co_await log_change(request.origin, description, result);
    }
    RECKON_CO_RETURN_IF_ERROR(result);
    RECKON_CO_RETURN_IF_ERROR(check_completion(co_await confirm_by_witnesses()));
  }
  co_return co_await log_change(request.origin, description, {});
}

Task<Result<void>> MembershipService::replace_paxos_member(MonitorInfo monitor) {
  const std::vector<MonitorInfo> monitors = list_monitors(context_.replica);
  if (std::ranges::count(monitors, monitor) > 0) co_return {};
  if (std::ranges::count(monitors, monitor.address, &MonitorInfo::address) > 0) {
    co_return make_error(ErrorCode::InvalidArgument, "another monitor has the address {}",
                         monitor.address);
  }
  paxos::Members members = context_.replica.get_members();
  members[monitor.id] = monitor.address;
  RECKON_CO_RETURN_IF_ERROR(validate_members(members));
  // The replaced process and one old disk are a majority of the former members.
  RECKON_CO_RETURN_IF_ERROR(co_await confirm_by_witnesses());
  const Future<Result<void>> replacement;
  context_.replica.replace_member(monitor.id, monitor.address, replacement.get_callback());
  RECKON_CO_RETURN_IF_ERROR(co_await replacement);
  RECKON_CO_RETURN_IF_ERROR(
      co_await edits_.commit_edit(std::bind_front(&MembershipService::copy_paxos_members, this)));
  co_return {};
}

Result<void> MembershipService::copy_paxos_members(StateDraft& draft) const {
  return draft.edit_map().set_monitors(list_monitors(context_.replica));
}

}  // namespace reckon
