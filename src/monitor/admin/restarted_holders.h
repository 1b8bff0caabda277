#pragma once

#include "monitor/liveness/failure_detector.h"
#include "monitor/monitor_context.h"
#include "protocol/slot_messages.h"

namespace reckon {

// A slot table names a holder's store, which an old disk keeps. So the table says nothing about the
// shards of a restarted node until the pg's primary has compared them. This class tracks those
// comparisons for one leadership.
class RestartedHolders {
 public:
  RestartedHolders(const MonitorContext& context, const FailureDetector& detector)
      : context_(context), detector_(detector) {}

  // Asks the primaries about the slots of list_uncompared_nodes(). It scans no pg once every
  // process has been compared. Calls may overlap.
  Task<void> survey_primaries(ScanPriority priority);

  // Returns the nodes that are up and have a verified slot of `pg`, which no primary is known to
  // have found intact on their current process.
  std::vector<NodeId> list_uncompared_nodes(const ClusterMap& map, PgId pg,
                                            const SlotTable& table) const;

 private:
  struct Process {
    BootId boot_id;
    // A primary that has applied this epoch knows `boot_id`.
    Epoch epoch;
    // If set, `compared_pgs` is no longer needed.
    bool is_fully_compared = false;
    std::set<PgId> compared_pgs;
  };

  // Returns the processes that are up in `map`, and not fully compared.
  std::map<NodeId, BootId> update_processes(const ClusterMap& map);
  bool is_compared(const ClusterMap& map, PgId pg, NodeId id) const;
  void record_survey(const std::map<NodeId, BootId>& boot_ids, PgId pg, const SlotSurvey& survey);

  const MonitorContext& context_;
  const FailureDetector& detector_;
  std::map<NodeId, Process> processes_;
};

}  // namespace reckon
