#pragma once

#include "store/maintenance/checkpoint.h"
#include "store/maintenance/scrub_pass.h"

namespace reckon {

// Reads every object and the index once per scrub interval, at a limited rate, so that corruption
// is found while other holders still have intact copies. Checkpoints save its progress.
// If a key was displaced from the list of corrupt keys, the scrub is repeated.
class Scrubber {
 public:
  Scrubber(Scheduler& scheduler, StoreState& state, SegmentLog& log, ObjectReader& reader,
           Checkpointer& checkpointer);

  // Starts a whole scrub now, or after the one that is running.
  void request_scrub();
  // Starts a scrub for unlisted corruption once the list has room, or after a pause.
  void repeat_scrub_if_due();
  bool has_unlisted_corruption() const;
  bool is_running() const { return task_.is_running(); }
  Duration get_scrub_age() const;

 private:
  void save_marks();
  void schedule_scrub();
  Task<void> run_scrubs();
  void begin_scrub();
  Task<void> finish_scrub();
  Task<void> scrub_other_files();

  Scheduler& scheduler_;
  StoreState& state_;
  ScrubPass pass_;
  Checkpointer& checkpointer_;
  bool is_scrub_requested_ = false;
  Timer timer_;
  Timer mark_save_timer_{scheduler_};
  OnDemandTask task_;
};

}  // namespace reckon
