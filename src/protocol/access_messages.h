#pragma once

// Requests to the monitor leader about the state of keys and bucket access, sent through
// LeaderConnection. See journal/revocation.md.

#include "protocol/gateway_messages.h"

namespace reckon {

struct ProcessSet {
  std::set<NodeId> nodes;
  std::set<MonitorId> monitors;
  std::set<std::string> gateways;

  bool is_empty() const { return nodes.empty() && monitors.empty() && gateways.empty(); }
};

// Returns text such as "nodes 1, 4; monitor 2; gateway 0.0.0.0:9000@edge-1".
std::string format_processes(const ProcessSet& processes);

struct AccessVersion {
  // Of the AccessKeySet, which nodes and monitors have.
  uint64_t keys = 0;
  // Of the GatewayDirectory.
  uint64_t directory = 0;
};

// The processes that have not reported `version` or a later one.
struct PropagationReport {
  AccessVersion version;
  // These may still grant the previous access.
  ProcessSet unconfirmed;
  // These are stopped or refuse all requests, and fetch `version` before they serve again.
  ProcessSet inactive;
  // Those of `inactive.nodes` that count as stopped only because they were declared lost.
  std::set<NodeId> lost_nodes;
  // False if the leader runs a release before 0.4, which can omit a process from `unconfirmed`.
  bool is_complete = false;
};

// Changes nothing.
struct CheckPropagationRequest {
  static constexpr MessageType kType{485};
  using Reply = PropagationReport;

  // The default is the current version.
  std::optional<AccessVersion> version;
  // For a change of a bucket, which nodes and monitors do not enforce.
  bool is_for_gateways_only = false;
};

// The operator's statement that no gateway with this name runs without reaching the monitors. One
// that polls again is tracked again. Fails with NotFound.
struct ForgetGatewayRequest {
  static constexpr MessageType kType{760};
  using Reply = Epoch;

  std::string name;
  ChangeOrigin origin;
};

// What a bucket grants to requests that no key authorizes by itself.
struct BucketAccess {
  bool is_public = false;
  std::vector<CorsRule> cors_rules;
  std::optional<BucketPolicy> policy;

  bool is_empty() const { return !is_public && cors_rules.empty() && !policy; }
};

// The access that `reckon monitor recover` found in a state of unknown age. It grants nothing until
// the operator confirms it, except that an admin key can read the status.
struct SuspendedAccess {
  // Sorted by name. No active key has one of these names.
  std::vector<AccessKey> keys;
  // No value is empty.
  std::map<PoolId, BucketAccess> buckets;
};

struct ListSuspendedAccessRequest {
  static constexpr MessageType kType{486};
  // Without the secrets.
  using Reply = SuspendedAccess;
};

// Ends the suspension of all the listed keys and buckets, or fails with NotFound.
struct ResolveSuspendedAccessRequest {
  static constexpr MessageType kType{487};
  using Reply = Epoch;

  // If false, the keys are deleted, and the buckets stay private and without CORS rules.
  bool is_confirmed = false;
  std::set<std::string> key_names;
  std::set<PoolId> pools;
  ChangeOrigin origin;
};

}  // namespace reckon
