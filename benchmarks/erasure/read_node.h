#pragma once

// A node of the coded read benchmark. It serves records as a member, and disk ranges as a holder.

#include <array>
#include <atomic>

#include "data_set.h"
#include "erasure/read_planner.h"
#include "rpc/messenger.h"

namespace reckon::coded_reads {

enum class Layout : uint8_t { Replicas, Shards, PackedStripes };

struct ReadPolicy {
  Layout layout = Layout::Replicas;
  // If false, the planner takes a slow holder for a fast one.
  bool avoids_slow_holders = true;
  // A request to a holder is overdue after this time.
  Duration hedge_delay{};
};

struct ReadRecordRequest {
  static constexpr MessageType kType{1};
  using Reply = Bytes;

  uint64_t record_index = 0;
  // The receiver's index in Record::replicas.
  uint64_t member_index = 0;
  // Within the record.
  ByteRange range;
  ReadPolicy policy;
};

// In memory that all processes share.
struct Counters {
  std::atomic<uint64_t> disk_read_count = 0;
  std::atomic<uint64_t> sent_bytes = 0;
};

struct Cluster {
  DataSet data_set;
  std::array<HolderHealth, kNodeCount> health{};
  AccessKey key;
  size_t base_port = 0;
  Counters* counters = nullptr;

  Address get_address(size_t node) const { return fmt::format("127.0.0.1:{}", base_port + node); }
};

// A read of `size_bytes` uses the connection that a production call of that size would.
CallOptions make_call_options(size_t size_bytes);

// Serves until the process is killed.
void run_node(const Cluster& cluster, size_t node);

}  // namespace reckon::coded_reads
