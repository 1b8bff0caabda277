#pragma once

#include "store/maintenance/checkpoint.h"

namespace reckon {

// Completes the LocationTable while the store serves requests: from its saved rows, and otherwise
// from a scan of the index. Then saves the partitions that have no rows.
class LocationLoader {
 public:
  LocationLoader(Scheduler& scheduler, StoreState& state, Checkpointer& checkpointer);

  // Call after a change. Starts whichever of these steps is due.
  void check_table() {
    if (!table_.is_complete() || is_save_due()) task_.request_run();
  }

 private:
  bool is_save_due() const;
  Task<void> update_table();
  // One of several concurrent tasks, which take the partitions in turn.
  Task<void> load_partitions(size_t first_index, Callback<> on_done);
  Task<void> scan_table(IndexTable table);
  void add_scanned_row(std::string_view row_key, std::string_view value);
  Task<bool> can_save_table();
  Task<void> save_partitions();

  Scheduler& scheduler_;
  StoreState& state_;
  LocationTable& table_;
  Checkpointer& checkpointer_;
  TaskScope loads_;
  OnDemandTask task_;
};

}  // namespace reckon
