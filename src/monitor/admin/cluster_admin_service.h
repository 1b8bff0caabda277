#pragma once

#include "monitor/admin/change_executor.h"
#include "protocol/admin_messages.h"

namespace reckon {

// Administers settings, access keys and monitor addresses, on the leader.
class ClusterAdminService {
 public:
  ClusterAdminService(const MonitorContext& context, EditQueue& edits, ChangeExecutor& changes);

  Task<Result<ClusterSettings>> handle_request(UpdateSettingsRequest request);
  Task<Result<Epoch>> handle_request(CreateKeyRequest request);
  Task<Result<Epoch>> handle_request(UpdateKeyRequest request);
  Task<Result<std::vector<AccessKey>>> handle_request(ListKeysRequest request);
  Task<Result<Epoch>> handle_request(RevokeKeyRequest request);
  Task<Result<Epoch>> handle_request(ReplaceMonitorRequest request);

 private:
  using KeyEdit = absl::AnyInvocable<Result<void>(StateDraft&)>;

  Task<Result<Epoch>> change_keys(ChangeOrigin origin, std::string description, KeyEdit edit);
  Task<Result<void>> replace_paxos_member(MonitorInfo monitor);
  // Copies the Paxos membership into the map.
  Result<void> copy_paxos_members(StateDraft& draft) const;

  const MonitorContext& context_;
  ChangeExecutor& changes_;
};

std::vector<MonitorInfo> list_monitors(const paxos::Replica& replica);

}  // namespace reckon
