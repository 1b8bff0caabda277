#pragma once

// The evidence for every command that stops or gives up a node: the copies that the other nodes
// have now. A pg record only says what they had.

#include "monitor/monitor_context.h"
#include "protocol/version_digest.h"

namespace reckon {

struct SurveyedLocators {
  VersionDigest digest;
  // The replica is a member with the whole history.
  bool has_whole_history = false;
  Sequence committed = 0;
  // The stores that together have the locators: that member, or else all that have answered.
  std::vector<Member> replicas;
};

struct CopySurvey {
  // In effect when the survey began.
  MapPointer map;
  // The record of each pg that has a replica or a shard set on a selected node. The other holders
  // that are up in `map` keep only their intact ranges. One that is silent, or a member without its
  // whole log, is removed.
  std::map<PgId, PgRecord> records;
  // The table of each pg that has a shard set on a selected node. See survey_slots().
  std::map<PgId, SlotTable> slot_tables;
  // For those pgs, the most complete replica that has answered.
  std::map<PgId, SurveyedLocators> locators;
  // The nodes whose holders were reduced or removed.
  std::set<NodeId> unverified_nodes;
  // The other nodes that were asked, or whose shards count.
  std::set<NodeId> asked_nodes;
};

// A holder on `node_ids` may also be a former store, which can be in the node's quarantine.
Task<CopySurvey> survey_copies(const MonitorContext& context, std::set<NodeId> node_ids);

// Calls `visit` for each of `survey.records`, with its surveyed table or null, and yields often.
Task<void> visit_surveyed_records(
    const MonitorContext& context, const CopySurvey& survey,
    std::function<void(PgId, const PgRecord&, const SlotTable*)> visit);

}  // namespace reckon
