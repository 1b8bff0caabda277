#pragma once

#include <absl/algorithm/container.h>

#include "map/placement.h"
#include "runtime/transport.h"

namespace reckon {

// One transmission of a request to one target.
struct Attempt {
  uint32_t number = 0;
  NodeId node;
  BootId boot_id;
  // Empty for a direct attempt.
  std::optional<Destination> relay;
  MonotonicTime send_time;
  // 0 for a datagram.
  ConnectionId connection;
  // What the budget has paid; 0 for a first attempt.
  double cost = 0;
  bool opens_connection = false;
  bool is_datagram = false;
  // Set once a datagram is overdue. It may still be answered.
  bool is_presumed_lost = false;
  // Whether an earlier datagram had long stayed unanswered although later requests were answered.
  bool follows_isolated_loss = false;
  bool is_pending = true;
  // Set for a datagram that an outage has probably dropped. Its reply would still be valid.
  bool is_discarded = false;
};

// The pending attempts of one operation, and the last finished one to each node. An attempt to an
// earlier process of a node than that of `map` is ignored by every query for that node, as is a
// discarded one. Pure.
class AttemptList {
 public:
  // The result is valid until the next call.
  Attempt& add_attempt(NodeId node, const ClusterMap& map) {
    attempts_.erase(std::ranges::remove_if(attempts_,
                                           [&](const Attempt& attempt) {
                                             return attempt.node == node && !attempt.is_pending;
                                           })
                        .begin(),
                    attempts_.end());
    return attempts_.emplace_back(Attempt{++total_count_, node, map.get_liveness(node).boot_id});
  }

  // Discards the pending datagrams that were sent before `time`. Returns whether there was one.
  bool discard_datagrams(MonotonicTime time) {
    bool has_discarded = false;
    for (Attempt& attempt : attempts_) {
      if (attempt.is_datagram && attempt.is_pending && attempt.send_time < time) {
        has_discarded |= !std::exchange(attempt.is_discarded, true);
      }
    }
    return has_discarded;
  }

  Attempt& get_attempt(uint32_t number) {
    return *std::ranges::find(attempts_, number, &Attempt::number);
  }
  // Oldest first.
  std::span<const Attempt> get_attempts() const { return attempts_; }
  uint32_t get_total_count() const { return total_count_; }

  // Returns the latest attempt to `node` for which `predicate` holds, or null.
  template <typename Predicate>
  const Attempt* find_attempt(NodeId node, const ClusterMap& map, Predicate predicate) const {
    const auto attempt = std::find_if(
        attempts_.rbegin(), attempts_.rend(),
        [&](const Attempt& item) { return is_sent_to(item, node, map) && predicate(item); });
    return attempt == attempts_.rend() ? nullptr : &*attempt;
  }

  bool has_attempted(NodeId node, const ClusterMap& map) const {
    return find_attempt(node, map, [](const Attempt& /*attempt*/) { return true; }) != nullptr;
  }
  const Attempt* find_pending_attempt(NodeId node, const ClusterMap& map) const {
    return find_attempt(node, map, [](const Attempt& attempt) { return attempt.is_pending; });
  }
  const Attempt* find_oldest_pending_attempt(NodeId node, const ClusterMap& map) const {
    const auto attempt = std::ranges::find_if(attempts_, [&](const Attempt& item) {
      return item.is_pending && is_sent_to(item, node, map);
    });
    return attempt == attempts_.end() ? nullptr : &*attempt;
  }
  bool has_pending_attempt(const ReplicaSet& nodes, const ClusterMap& map) const {
    return absl::c_any_of(nodes, [&](NodeId node) { return find_pending_attempt(node, map); });
  }
  bool has_pending_attempt() const { return std::ranges::any_of(attempts_, &Attempt::is_pending); }

 private:
  static bool is_sent_to(const Attempt& attempt, NodeId node, const ClusterMap& map) {
    return attempt.node == node && !attempt.is_discarded &&
           attempt.boot_id == map.get_liveness(node).boot_id;
  }

  absl::InlinedVector<Attempt, 1> attempts_;
  uint32_t total_count_ = 0;
};

}  // namespace reckon
