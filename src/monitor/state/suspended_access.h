#pragma once

// The rules of ClusterRecord::suspended_access. All functions are pure.

#include "monitor/state/replicated_state.h"

namespace reckon {

// Suspends the access settings of every bucket, and every key except `trusted_key_names`, which
// become or stay active. The caller advances the versions.
void suspend_access(ClusterRecord& record, const std::set<std::string>& trusted_key_names);

// Leaves `record` unchanged if it fails.
Result<void> resolve_suspended_access(ClusterRecord& record,
                                      const ResolveSuspendedAccessRequest& request);

// Drops the suspended settings that `request` replaces.
void supersede_suspended_settings(ClusterRecord& record, const UpdateBucketRequest& request);

// Returns null unless `name` is suspended.
const AccessKey* find_suspended_key(const ClusterRecord& record, std::string_view name);

// Fails with AccessDenied if `key_name` is suspended.
Result<void> check_key_not_suspended(const ClusterRecord& record, std::string_view key_name);

// Returns a warning for `reckon status`, or nothing if no access is suspended.
std::optional<std::string> describe_suspended_access(const ReplicatedState& state);

}  // namespace reckon
