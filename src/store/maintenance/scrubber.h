#pragma once

#include "store/maintenance/checkpoint.h"
#include "store/read/key_scanner.h"
#include "store/read/object_reader.h"

namespace reckon {

// Reads every object and the index once per scrub interval, at a limited rate, so that corruption
// is found while other holders still have intact copies. Checkpoints save its progress.
class Scrubber {
 public:
  Scrubber(Scheduler& scheduler, StoreState& state, ObjectReader& reader, KeyScanner& key_scanner,
           Checkpointer& checkpointer);

  void request_scrub() { task_.request_run(); }
  bool is_running() const { return task_.is_running(); }
  Duration get_scrub_age() const;

 private:
  void schedule_scrub();
  Task<void> run_scrub();
  Task<void> scrub_objects();
  // Checks the sequence rows against the digests, and the object rows against the sequence rows.
  Task<void> verify_rows(PgId pg);
  Task<void> scrub_other_files();
  // Returns the next keys and advances the progress past them. Empty at the end of the store.
  Task<std::vector<IndexedObject>> take_next_objects();

  Scheduler& scheduler_;
  StoreState& state_;
  ObjectReader& reader_;
  KeyScanner& key_scanner_;
  Checkpointer& checkpointer_;
  Timer timer_;
  OnDemandTask task_;
};

}  // namespace reckon
