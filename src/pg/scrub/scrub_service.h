#pragma once

#include "pg/scrub/object_repairer.h"
#include "pg/scrub/replica_comparer.h"

namespace reckon {

// The part of a scrub that involves other nodes, and the admin requests of scrub_messages.h.
class ScrubService {
 public:
  ScrubService(PgContext& context, PgTable& pgs);

  void run_maintenance();
  // Returns up to `max_count` items of each kind.
  DamageReport get_damage_report(size_t max_count) const;

 private:
  Task<ScrubStatus> build_status();

  PgContext& context_;
  PgTable& pgs_;
  ObjectRepairer repairer_;
  ReplicaComparer comparer_;
  TaskScope tasks_;
};

}  // namespace reckon
