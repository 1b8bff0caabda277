#pragma once

#include <vector>

#include "erasure/shard_layout.h"

namespace reckon {

// What the reader knows about a holder before it sends a request, from best to worst.
enum class HolderHealth : uint8_t {
  Fast,
  Slow,
  // Down in the map but not lost. It may still be running.
  Down,
};

// A store that may have the shard of `slot`.
struct ShardSource {
  SlotIndex slot = 0;
  HolderHealth health = HolderHealth::Fast;
};

enum class ShardReadOutcome : uint8_t {
  // ShardDecoder::add_shard() accepted the reply.
  Verified,
  // The holder answered that the shard is absent or corrupt, or sent a wrong one.
  Missing,
  // Any other failure. The holder may have the shard.
  Unreachable,
};

enum class ShardReadStatus : uint8_t {
  InProgress,
  // The verified shards determine the needed ones.
  Complete,
  // The read would be possible if the unreachable holders had their shards.
  Unavailable,
  // Too few shards exist on these sources. The caller must read the key and the pg record again
  // before it reports Corrupt, because the shards may have been collected or moved.
  Missing,
};

// Decides which holders one read of a coded record asks, and when it ends. It reads only the needed
// shards unless k others have better holders, and asks no source twice. A request to a holder that
// is not fast is overdue at once, so a read that needs such a holder asks all of them. It does no
// I/O: after its construction and after each event, the caller sends the requests of
// plan_requests(). journal/coded-reads.md compares the alternatives.
class ShardReadPlanner {
 public:
  // Among equally healthy `sources` of one slot, the earlier is asked first.
  ShardReadPlanner(ErasureProfile profile, SlotSet needed_slots,
                   const std::vector<ShardSource>& sources);

  // Returns the indexes of the sources to ask now, and counts those requests as sent.
  std::vector<size_t> plan_requests();

  // Requires a request to that source without an outcome.
  void record_outcome(size_t source_index, ShardReadOutcome outcome);
  // Makes the next plan replace the request if it can. A late outcome still counts. It has no
  // effect if the request has an outcome.
  void mark_overdue(size_t source_index);

  ShardReadStatus get_status() const;

 private:
  // From best to worst.
  enum class State : uint8_t { Verified, Pending, Unused, Overdue, Unreachable, Missing };

  struct Source {
    SlotIndex slot = 0;
    HolderHealth health = HolderHealth::Fast;
    State state = State::Unused;

    // Ranks the wait for this source's shard. A request in flight ranks as a fast holder.
    int get_delay_rank() const;
  };

  // Returns the unused sources of the plan with the least delay.
  std::vector<size_t> select_sources() const;
  // Returns the slots that have a source whose state is `worst_state` or better.
  SlotSet get_slots_through(State worst_state) const;
  bool is_sufficient(SlotSet slots) const;
  // Returns the best source of each slot that has a usable one, best first.
  std::vector<size_t> rank_sources() const;
  // Returns the worst delay rank of `plan`, which is sorted, and how many sources have it.
  std::pair<int, size_t> estimate_delay(const std::vector<size_t>& plan) const;

  size_t data_count_;
  SlotSet needed_slots_;
  std::vector<Source> sources_;
};

}  // namespace reckon
