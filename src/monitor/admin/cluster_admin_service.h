#pragma once

#include "monitor/state/change_executor.h"
#include "protocol/admin_messages.h"

namespace reckon {

// Administers settings and access keys, on the leader.
class ClusterAdminService {
 public:
  ClusterAdminService(const MonitorContext& context, ChangeExecutor& changes)
      : context_(context), changes_(changes) {}

  Task<Result<ClusterSettings>> handle_request(UpdateSettingsRequest request);
  Task<Result<Epoch>> handle_request(CreateKeyRequest request);
  Task<Result<Epoch>> handle_request(UpdateKeyRequest request);
  Task<Result<std::vector<AccessKey>>> handle_request(ListKeysRequest request);
  Task<Result<Epoch>> handle_request(RevokeKeyRequest request);
  Task<Result<SuspendedAccess>> handle_request(ListSuspendedAccessRequest request);
  Task<Result<Epoch>> handle_request(ResolveSuspendedAccessRequest request);

 private:
  using KeyEdit = absl::AnyInvocable<Result<void>(StateDraft&)>;

  Task<Result<Epoch>> change_keys(ChangeOrigin origin, std::string description, KeyEdit edit);

  const MonitorContext& context_;
  ChangeExecutor& changes_;
};

}  // namespace reckon
