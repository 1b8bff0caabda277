#pragma once

#include "pg/pg_table.h"
#include "protocol/damage_report.h"

namespace reckon {

// Returns the user's object to which the stored `key` belongs.
Task<DamagedObject> identify_object(PgContext& context, PgId pg, std::string key);

// Replaces this store's corrupt versions with copies from other holders.
class ObjectRepairer {
 public:
  ObjectRepairer(PgContext& context, PgTable& pgs) : context_(context), pgs_(pgs) {}

  // Starts on the next corrupt versions, unless the previous ones are still being repaired.
  void start_repairs();

  // Returns up to `max_count` objects of which no holder had an intact copy at the last attempt.
  std::set<DamagedObject> list_irreparable_objects(size_t max_count) const;

 private:
  Task<void> repair_objects();
  Task<void> repair_object(IndexedObject corrupt);

  PgContext& context_;
  PgTable& pgs_;
  // By pg and stored key.
  std::map<std::pair<PgId, std::string>, DamagedObject> irreparable_objects_;
  TaskScope task_;
};

}  // namespace reckon
