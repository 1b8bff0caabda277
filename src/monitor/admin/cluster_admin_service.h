#pragma once

#include "monitor/state/commit_confirmer.h"
#include "protocol/admin_messages.h"

namespace reckon {

// Administers pools, settings, access keys and monitor addresses, on the leader.
class ClusterAdminService {
 public:
  ClusterAdminService(const MonitorContext& context, CommitConfirmer& confirmer);

  Task<Result<PoolInfo>> handle_request(CreatePoolRequest request);
  Task<Result<Epoch>> handle_request(DeletePoolRequest request);
  Task<Result<ClusterSettings>> handle_request(UpdateSettingsRequest request);
  Task<Result<Epoch>> handle_request(CreateKeyRequest request);
  Task<Result<std::vector<AccessKey>>> handle_request(ListKeysRequest request);
  Task<Result<Epoch>> handle_request(RevokeKeyRequest request);
  Task<Result<Epoch>> handle_request(ReplaceMonitorRequest request);

 private:
  using KeyEdit = absl::AnyInvocable<Result<void>(AccessKeySet&)>;

  Task<Result<Epoch>> change_keys(KeyEdit edit);
  // Copies the Paxos membership into the map.
  Task<Result<Epoch>> publish_monitor_addresses(std::optional<MonitorId> replaced_monitor);

  const MonitorContext& context_;
  CommitConfirmer& confirmer_;
  TaskScope tasks_;
};

std::vector<MonitorInfo> list_monitors(const paxos::Replica& replica);

}  // namespace reckon
