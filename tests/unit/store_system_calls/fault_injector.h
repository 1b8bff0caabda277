#pragma once

#include <linux/seccomp.h>

#include <atomic>
#include <filesystem>
#include <map>
#include <mutex>

namespace reckon {

// The calls of one kind, such as "fdatasync index/N.sst". N stands for any number.
struct CallCount {
  uint32_t count = 0;
  // Whether a file system can fail them with ENOSPC.
  bool needs_space = false;
};

using CallCounts = std::map<std::string, CallCount>;

// Counting within a kind makes a fault nearly independent of the order in which threads run.
struct Fault {
  // If empty, no call is selected.
  std::string call_kind;
  uint32_t call_index = 0;
  int error_number = 0;
  // From the selected call on, or without one from the start, no file can be created or extended.
  bool fills_disk = false;
  // Except for the few KiB of the files `store-*`.
  bool has_room_for_identity = false;
};

// Intercepts, with seccomp, each system call on a file under `directory` that the calling thread or
// a thread that it starts later makes, in any library. This lasts until the process ends, which
// must be by _exit(). Syncs that it does not fail are skipped, because only the process crashes.
class FaultInjector {
 public:
  FaultInjector(std::filesystem::path directory, Fault fault);

  bool has_injected_fault() const { return has_injected_fault_; }
  CallCounts get_call_counts() const;

 private:
  void serve_calls();
  void decide_call(const seccomp_data& call, seccomp_notif_resp& response);

  const std::filesystem::path directory_;
  const Fault fault_;
  std::atomic<int> listener_ = -1;
  std::atomic<bool> has_injected_fault_ = false;
  mutable std::mutex mutex_;
  CallCounts call_counts_;
};

}  // namespace reckon
