#pragma once

#include "pg/peering/pg_table.h"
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
  std::set<DamagedObject> list_irreparable_objects(size_t max_count) const {
    return list_objects(irreparable_objects_, max_count);
  }
  std::set<DamagedObject> list_disputed_objects(size_t max_count) const {
    return list_objects(disputed_objects_, max_count);
  }

 private:
  // By pg and stored key.
  using DamagedObjects = std::map<std::pair<PgId, std::string>, DamagedObject>;

  static std::set<DamagedObject> list_objects(const DamagedObjects& objects, size_t max_count);
  Task<void> repair_objects();
  // The store lists a disputed version among the corrupt ones. Returns whether its record is
  // intact.
  Task<bool> examine_disputed_object(PgId pg, std::string key);
  // Requires that the key of `corrupt` is prefetched.
  bool has_room_for_repair(const IndexedObject& corrupt) const;
  Task<void> repair_object(IndexedObject corrupt);

  PgContext& context_;
  PgTable& pgs_;
  DamagedObjects irreparable_objects_;
  DamagedObjects disputed_objects_;
  // The disputed keys whose records were intact since StoreStatistics::completed_scrub_count
  // reached `scrub_count_`.
  std::set<std::pair<PgId, std::string>> intact_disputed_keys_;
  uint64_t scrub_count_ = 0;
  // The keys for whose intact copies this store had no room.
  std::set<std::pair<PgId, std::string>> postponed_keys_;
  // What repairs have written since the store last had the room that compaction needs.
  uint64_t reserve_bytes_ = 0;
  TaskScope task_;
};

}  // namespace reckon
