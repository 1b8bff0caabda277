#pragma once

#include <deque>

#include "paxos/messages.h"

namespace reckon::paxos {

// The entries after a base position, in memory. An `index` parameter lies between the base index
// and the last index.
class Log {
 public:
  uint64_t get_base_index() const { return base_.index; }
  uint64_t get_last_index() const { return base_.index + entries_.size(); }
  PaxosPosition get_last_position() const { return get_position(get_last_index()); }
  PaxosPosition get_position(uint64_t index) const;
  // `index` is above the base index.
  const Entry& get_entry(uint64_t index) const;
  bool contains(const PaxosPosition& position) const;

  // Returns the entries after `index`, up to the first with which they reach `max_bytes`.
  std::vector<Entry> read_after(uint64_t index, size_t max_bytes = SIZE_MAX) const;

  // Returns the members of the last Membership entry after `index`, or null.
  const Members* find_members_after(uint64_t index) const;

  void append(Entry entry);
  void truncate_after(uint64_t index);
  // Makes `index` the base.
  void discard_through(uint64_t index);
  void reset(const PaxosPosition& base);

 private:
  PaxosPosition base_;
  std::deque<Entry> entries_;
  // Of the Membership entries, ascending.
  std::vector<uint64_t> membership_indexes_;
};

}  // namespace reckon::paxos
