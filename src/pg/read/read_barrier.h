#pragma once

#include <set>

#include "pg/context/activation_context.h"

namespace reckon {

// Stands for every key of a pg, except the undecided ones. No stored key is empty.
inline constexpr std::string_view kAllKeys;

using KeySet = std::set<std::string, std::less<>>;

// Decides when a member's watermark covers every write that was acknowledged before a read arrived.
// From then on, any committed version that is the latest at that watermark, or later, is a
// linearizable answer, even if the activation ends before the read does.
class ReadBarrier {
 public:
  // `undecided_keys` is set for a read-only activation: the keys in the uncommitted tail.
  ReadBarrier(ActivationContext& context, std::optional<KeySet> undecided_keys);

  // Returns whether a read of `key` can pass without a message.
  bool is_open(std::string_view key) const;
  // Returns whether that holds for each key of `range` below `end_key` that has a pending entry.
  bool is_range_open(const KeyRange& range, const std::optional<std::string>& end_key) const;

  // Set in a read-only activation.
  const std::optional<KeySet>& get_undecided_keys() const { return undecided_keys_; }

  // For a read that is_open() refuses. Unless a late lease covers it, the primary has every member
  // confirm the activation. Another member asks only the primary, on the connection of its appends
  // (journal/read-paths.md). Concurrent reads share a round. In a read-only activation, which
  // may have no member in common with its successor, only the monitor leader can confirm it.
  void confirm_activation(std::string_view key, Callback<Result<void>> on_done);

  // `listener` runs at the start of fail_confirmations().
  void set_end_listener(Callback<> listener) { end_listener_ = std::move(listener); }
  // Completes every confirmation with an error, because the activation has ended.
  void fail_confirmations();

 private:
  Task<void> run_rounds();
  Task<Result<void>> wait_for_leader();
  Task<Result<void>> ask_members();

  ActivationContext& context_;
  std::optional<KeySet> undecided_keys_;
  std::vector<Callback<Result<void>>> current_round_;
  std::vector<Callback<Result<void>>> next_round_;
  Callback<> end_listener_;
  // When the last read joined `next_round_`.
  MonotonicTime last_arrival_time_;
  std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
  TaskScope tasks_;
};

}  // namespace reckon
