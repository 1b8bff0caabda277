#include "monitor/admin/membership_service.h"

namespace reckon {

std::vector<MonitorInfo> list_monitors(const paxos::Replica& replica) {
  std::vector<MonitorInfo> monitors;
  for (const auto& [id, address] : replica.get_members()) monitors.push_back({id, address});
  return monitors;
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
  const Result<const AdminChange*> original =
      context_.state.get_change_log().find_change(request.origin.id);
  RECKON_CO_RETURN_IF_ERROR(original);
  if (*original == nullptr) {
    if (std::exchange(is_changing_, true)) {
      co_return make_error(ErrorCode::OutcomeUnknown, "a change of the monitors is in progress");
    }
    const paxos::MemberChange change{request.id, request.address};
    const Result<void> result = co_await advance_change(change);
    is_changing_ = false;
    RECKON_CO_RETURN_IF_ERROR(result);
  }
  std::string description =
      request.address ? fmt::format("add monitor {} at {:?}", request.id, *request.address)
                      : fmt::format("remove monitor {}", request.id);
  co_return co_await changes_.commit_edit(
      request.origin, std::move(description),
      std::bind_front(&MembershipService::copy_paxos_members, this));
}

Task<Result<void>> MembershipService::advance_change(paxos::MemberChange change) {
  paxos::Replica& replica = context_.replica;
  const Result<paxos::Members> members = paxos::apply_member_change(replica.get_members(), change);
  RECKON_CO_RETURN_IF_ERROR(members);
  if (*members != replica.get_members()) {
    RECKON_CO_RETURN_IF_ERROR(replica.prepare_member_change(change));
    // The sender of the previous change may have given up before it was witnessed.
    RECKON_CO_RETURN_IF_ERROR(co_await confirm_by_witnesses());
    const Future<Result<void>> commit;
    replica.change_members(change, commit.get_callback());
    RECKON_CO_RETURN_IF_ERROR(co_await commit);
    RECKON_CO_RETURN_IF_ERROR(
        co_await edits_.commit_edit(std::bind_front(&MembershipService::copy_paxos_members, this)));
  }
  Result<void> completion = replica.check_members_current();
  if (completion) completion = co_await confirm_by_witnesses();
  if (completion) co_return {};
  co_return make_error(ErrorCode::OutcomeUnknown, "the change is in effect but not complete: {}",
                       completion.error().message);
}

// Two old disks are a minority of five monitors, but a majority of the former three.
Task<Result<void>> MembershipService::confirm_by_witnesses() {
  const ConfirmationRule rule{.needs_witnesses = true};
  if (co_await confirmer_.confirm_commits(rule)) co_return {};
  co_return make_error(ErrorCode::Unavailable,
                       "at least half of the storage nodes, and as many as a pool has replicas, "
                       "must be up to witness a change of the monitors");
}

Task<Result<Epoch>> MembershipService::handle_request(ReplaceMonitorRequest request) {
  const MonitorInfo& monitor = request.monitor;
  const Result<const AdminChange*> original =
      context_.state.get_change_log().find_change(request.origin.id);
  RECKON_CO_RETURN_IF_ERROR(original);
  if (*original == nullptr) RECKON_CO_RETURN_IF_ERROR(co_await replace_paxos_member(monitor));
  co_return co_await changes_.commit_edit(
      request.origin, fmt::format("move monitor {} to {:?}", monitor.id, monitor.address),
      [this](StateDraft& draft) { return copy_paxos_members(draft); }, monitor.id);
}

Task<Result<void>> MembershipService::replace_paxos_member(MonitorInfo monitor) {
  const std::vector<MonitorInfo> monitors = list_monitors(context_.replica);
  if (std::ranges::count(monitors, monitor) > 0) co_return {};
  if (std::ranges::count(monitors, monitor.address, &MonitorInfo::address) > 0) {
    co_return make_error(ErrorCode::InvalidArgument, "another monitor has the address {}",
                         monitor.address);
  }
  const Future<Result<void>> replacement;
  context_.replica.replace_member(monitor.id, monitor.address, replacement.get_callback());
  co_return co_await replacement;
}

Result<void> MembershipService::copy_paxos_members(StateDraft& draft) const {
  return draft.edit_map().set_monitors(list_monitors(context_.replica));
}

}  // namespace reckon
