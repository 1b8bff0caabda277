#pragma once

#include <map>

#include "pg/context/commit_times.h"
#include "pg/context/pg_context.h"
#include "protocol/expiry_time.h"
#include "runtime/file_system.h"

namespace reckon {

// The file "commit-times", from which the next process learns when its pgs reached their last
// watermarks. A gateway needs that to order a write that has waited for a restart of all members.
// See journal/bugs/S3-25.md.
//
// What the file states stays true, so it is never synced, and its loss or a failed write costs only
// that knowledge.
class CommitTimeFile {
 public:
  static constexpr Duration kSaveInterval = 100ms;

  // `clock_id` is as NodeOptions::monotonic_clock_id.
  CommitTimeFile(FileSystem& file_system, std::string clock_id)
      : file_system_(file_system), clock_id_(std::move(clock_id)) {}

  // Must precede any change of `store`. Blocks.
  void load_samples(const Store& store);
  // Sets PgContext::restored_commit_times, and then keeps the file current.
  void start_saving(PgContext& context);

 private:
  struct Sample {
    Sequence committed = 0;
    // At the time of the save.
    Duration min_age{};
  };

  struct PgSamples {
    PgId pg;
    ActivationId activation;
    // The oldest is first.
    std::vector<Sample> samples;
  };

  struct Contents {
    StoreId store_id;
    std::string clock_id;
    // The time of the save by that clock, and an upper bound by the expiry clock.
    Duration monotonic_time{};
    std::optional<ExpiryTime> expiry_time;
    std::vector<PgSamples> pgs;
  };

  struct PgHistory {
    ActivationId activation;
    CommitTimes times;
  };

  // Returns a lower bound of the time since `loaded_` was saved.
  Duration measure_time_since_save(const PgContext& context) const;
  // Returns whether any watermark or activation has changed.
  bool record_watermarks(const PgContext& context);
  Contents build_contents(const PgContext& context) const;
  Task<void> save_periodically(const PgContext& context);

  FileSystem& file_system_;
  const std::string clock_id_;
  Contents loaded_;
  std::map<PgId, PgHistory> histories_;
  TaskScope tasks_;
};

}  // namespace reckon
