#include "pg/context/reserve_budget.h"

#include "unit/store/simulated_store_test.h"

namespace reckon {
namespace {

using ReserveBudgetTest = SimulatedStoreTest;

TEST_F(ReserveBudgetTest, IsRenewedAfterTheStoreHadSpace) {
  const auto fill_disk = [&] {
    disk.get_options().capacity_bytes = disk.get_used_bytes() + options.min_segment_bytes;
    put_object("key", 100);
    sync_changes();
    run_for(5s);
    ASSERT_TRUE(get_store().get_usage().is_full);
  };
  fill_disk();
  ReserveBudget budget(machine.get_process(), get_store());
  budget.charge_version("key", kMiB);
  run_for(5s);
  ASSERT_TRUE(budget.is_exhausted());

  disk.get_options().capacity_bytes = kGiB;
  run_for(5s);
  fill_disk();
  EXPECT_FALSE(budget.is_exhausted());
}

}  // namespace
}  // namespace reckon
