#pragma once

#include <gmock/gmock.h>

#include "unit/store/store_harness.h"

namespace reckon {

// A fixture with an open store on a simulated disk.
class SimulatedStoreTest : public testing::Test, public SimulatedStoreHarness {
 protected:
  void SetUp() override { ASSERT_TRUE(restart_store()); }

  // Writes to another pg until a checkpoint includes every earlier change.
  void force_checkpoint() {
    constexpr PgId kOtherPg{PoolId{9}, 0};
    const uint64_t expected_count = get_store().get_statistics().checkpoint_count + 2;
    for (Sequence sequence = 1; get_store().get_statistics().checkpoint_count < expected_count;
         ++sequence) {
      get_store().insert_copy(kOtherPg, make_test_object("filler", 1'000'000 + sequence, 8000));
      sync_changes();
    }
    get_store().drop_pg(kOtherPg);
  }

  // Includes any copy that compaction has made.
  void corrupt_data(const StoredObject& object, size_t offset = 0) {
    for (const auto& [name, contents] : disk.take_snapshot()) {
      const size_t file_offset = contents.find(object.data.view().substr(offset, 16));
      if (file_offset != std::string::npos) disk.corrupt_byte(name, file_offset);
    }
  }

  bool has_object(const StoredObject& expected, PgId pg = kTestPg) {
    const auto actual = read_object(pg, expected.key);
    return actual && *actual == expected;
  }
};

}  // namespace reckon
