#pragma once

#include "pg/coding/shard_task.h"

namespace reckon {

// The shard tasks of one storage node. It admits their repairs, fewest spare slots first.
class ShardTaskTable {
 public:
  explicit ShardTaskTable(PgHost& host);

 private:
  Task<void> run_maintenance();
  void maintain_tasks();
  void admit_repairs();
  SurveySlotsRequest::Reply survey_slots(const SurveySlotsRequest& request);

  PgHost& host_;
  PgContext& context_;
  Timer admission_timer_;
  // Of the pgs of coded pools of which this node is a member and has been the primary.
  std::map<PgId, ShardTask> tasks_;
  TaskScope maintenance_task_;
  TaskScope requests_;
};

}  // namespace reckon
