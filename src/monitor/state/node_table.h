#pragma once

#include <boost/iterator/filter_iterator.hpp>
#include <boost/iterator/indirect_iterator.hpp>
#include <memory>
#include <vector>

#include "common/assertion.h"
#include "map/map_types.h"

namespace reckon {

// A value for some nodes, for the leader's work on each heartbeat and tick. Like a std::map, it
// iterates by id and never moves a value, but a lookup is one array access.
template <typename T>
class NodeTable {
 public:
  using Entry = std::pair<const NodeId, T>;

  // These return null if `id` has no value.
  T* find_value(NodeId id) { return contains(id) ? &entries_[id.value]->second : nullptr; }
  const T* find_value(NodeId id) const {
    return contains(id) ? &entries_[id.value]->second : nullptr;
  }
  bool contains(NodeId id) const { return id.value < entries_.size() && entries_[id.value]; }

  // These require that `id` has a value.
  T& at(NodeId id) { return const_cast<T&>(std::as_const(*this).at(id)); }
  const T& at(NodeId id) const {
    RECKON_ASSERT(contains(id), "node {} has no entry", id);
    return entries_[id.value]->second;
  }

  // Replaces any value of `id`, which is at most kMaxNodeId.
  T& set_value(NodeId id, T value) {
    RECKON_ASSERT(id <= kMaxNodeId, "node id {} is out of range", id);
    if (id.value >= entries_.size()) entries_.resize(id.value + 1);
    entries_[id.value] = std::make_unique<Entry>(id, std::move(value));
    return entries_[id.value]->second;
  }

  template <typename Predicate>
  void erase_ids(Predicate should_erase) {
    for (NodeId id; id.value < entries_.size(); ++id.value) {
      if (entries_[id.value] && should_erase(id)) entries_[id.value].reset();
    }
  }

  auto begin() { return make_iterator<Entry>(entries_.begin()); }
  auto end() { return make_iterator<Entry>(entries_.end()); }
  auto begin() const { return make_iterator<const Entry>(entries_.begin()); }
  auto end() const { return make_iterator<const Entry>(entries_.end()); }

 private:
  using Entries = std::vector<std::unique_ptr<Entry>>;

  struct IsPresent {
    bool operator()(const std::unique_ptr<Entry>& entry) const { return entry != nullptr; }
  };

  template <typename Value>
  auto make_iterator(typename Entries::const_iterator position) const {
    const auto present = boost::make_filter_iterator<IsPresent>(position, entries_.end());
    return boost::indirect_iterator<std::remove_const_t<decltype(present)>, Value>(present);
  }

  Entries entries_;
};

}  // namespace reckon
