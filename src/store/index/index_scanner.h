#pragma once

#include "runtime/task.h"
#include "store/index/index.h"
#include "store/index/index_key.h"
#include "store/store_options.h"

namespace reckon {

// The part of a scan that is in memory and fits the limits of StoreOptions. It has at least one row
// unless the scan is complete. Valid until the index is changed or control returns to the loop.
class ScanStep {
 public:
  ScanStep(Scheduler& scheduler, const StoreOptions& options, std::unique_ptr<IndexCursor> cursor);

  bool has_row() const { return remaining_row_count_ > 0 && cursor_->has_row(); }
  // These four require has_row(). See IndexCursor.
  std::string_view get_key() const { return cursor_->get_key(); }
  std::string_view get_value() const { return cursor_->get_value(); }
  void advance_key();
  void seek_key(std::string_view later_key);

  // Returns the key at which the next step starts, or nothing if the scan is complete.
  std::optional<std::string_view> get_next_key() const;

 private:
  void count_row();

  Scheduler& scheduler_;
  std::unique_ptr<IndexCursor> cursor_;
  size_t remaining_row_count_;
  MonotonicTime deadline_;
  // The least key that the last move could have reached.
  std::string target_key_;
};

// Scans an index without blocking the loop. A task waits while the rows that it needs are loaded in
// the background, and its result describes the index at the time that it completes.
class IndexScanner {
 public:
  IndexScanner(Scheduler& scheduler, Index& index, const StoreOptions& options)
      : scheduler_(scheduler), index_(index), options_(options) {}

  // Starts a step at `start_key`, over the keys that start with `prefix`.
  Task<ScanStep> open_step(std::string prefix, std::string start_key);

  // Lets other work run between two steps.
  Task<void> yield_to_loop() { return sleep_for(scheduler_, 0s); }

 private:
  Scheduler& scheduler_;
  Index& index_;
  const StoreOptions& options_;
};

}  // namespace reckon
