#pragma once

#include "runtime/on_demand_task.h"
#include "store/index/object_index.h"

namespace reckon {

// Scans the keys of a pool in order, and finds the empty ranges that let later scans skip ahead.
class KeyScanner {
 public:
  KeyScanner(Scheduler& scheduler, IndexScanner& scanner, ObjectIndex& objects);

  // See Store::scan_keys().
  Task<KeyScan> scan_keys(KeyScanRequest request);

  // Starts the scans that the EmptyRangeTable has asked for.
  void start_requested_scans() {
    if (empty_ranges_.has_scan_request()) range_finder_.request_run();
  }

 private:
  KeyScan read_keys(const KeyScanRequest& request, ScanStep step, size_t key_offset);
  Task<void> find_empty_ranges();

  Scheduler& scheduler_;
  IndexScanner& scanner_;
  const ObjectIndex& objects_;
  EmptyRangeTable& empty_ranges_;
  OnDemandTask range_finder_;
};

}  // namespace reckon
