#pragma once

#include "map/placement.h"
#include "unit/store/store_harness.h"

namespace reckon {

// kTestPg is the only pg that its pool was created with.
inline constexpr PgId kLowerChild = kTestPg.get_lower_child();
inline constexpr PgId kUpperChild = kTestPg.get_upper_child();

inline PgId select_child(std::string_view key) {
  return get_key_hash(key) >> 63 == 0 ? kLowerChild : kUpperChild;
}

// Returns a name in `child` that starts with `prefix`.
inline std::string make_child_name(PgId child, std::string_view prefix) {
  std::string name(prefix);
  while (select_child(make_object_key(name)) != child) name += '+';
  return name;
}

inline bool wait_for_migration(StoreHarness& harness) {
  const Store& store = harness.get_store();
  const auto is_migrating = [&](PgId pg) { return store.is_migrating(pg); };
  return harness.run_until([&] { return std::ranges::none_of(store.list_pgs(), is_migrating); },
                           10min);
}

}  // namespace reckon
