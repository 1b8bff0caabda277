#include "paxos/log.h"

#include "common/assertion.h"
#include "common/codec.h"

namespace reckon::paxos {

PaxosPosition Log::get_position(uint64_t index) const {
  return index == base_.index ? base_ : PaxosPosition{get_entry(index).ballot, index};
}

const Entry& Log::get_entry(uint64_t index) const {
  RECKON_ASSERT(index > base_.index && index <= get_last_index(), "index {} is outside ({}, {}]",
                index, base_.index, get_last_index());
  return entries_[index - base_.index - 1];
}

bool Log::contains(const PaxosPosition& position) const {
  return position.index >= base_.index && position.index <= get_last_index() &&
         get_position(position.index) == position;
}

std::vector<Entry> Log::read_after(uint64_t index, size_t max_bytes) const {
  std::vector<Entry> entries;
  for (size_t size_bytes = 0; index < get_last_index() && size_bytes < max_bytes;) {
    entries.push_back(get_entry(++index));
    size_bytes += get_encoded_size(entries.back());
  }
  return entries;
}

const Members* Log::find_members_after(uint64_t index) const {
  if (membership_indexes_.empty() || membership_indexes_.back() <= index) return nullptr;
  return &std::get<Membership>(get_entry(membership_indexes_.back()).payload).members;
}

void Log::append(Entry entry) {
  if (std::holds_alternative<Membership>(entry.payload)) {
    membership_indexes_.push_back(get_last_index() + 1);
  }
  entries_.push_back(std::move(entry));
}

void Log::truncate_after(uint64_t index) {
  entries_.resize(index - base_.index);
  std::erase_if(membership_indexes_, [&](uint64_t each) { return each > index; });
}

void Log::discard_through(uint64_t index) {
  const PaxosPosition base = get_position(index);
  entries_.erase(entries_.begin(), entries_.begin() + (index - base_.index));
  std::erase_if(membership_indexes_, [&](uint64_t each) { return each <= index; });
  base_ = base;
}

void Log::reset(const PaxosPosition& base) {
  base_ = base;
  entries_.clear();
  membership_indexes_.clear();
}

}  // namespace reckon::paxos
