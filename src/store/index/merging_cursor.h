#pragma once

#include <queue>
#include <vector>

#include "store/index/index.h"

namespace reckon {

// Merges cursors. For each key the earliest source wins.
class MergingCursor final : public IndexCursor {
 public:
  explicit MergingCursor(std::vector<std::unique_ptr<IndexCursor>> sources)
      : sources_(std::move(sources)) {}

  void seek_key(std::string_view key) override;
  bool has_row() const override { return !heap_.empty() && !needs_prefetch_; }
  bool needs_prefetch() const override { return needs_prefetch_; }
  void advance_key() override;
  std::string_view get_key() const override { return heap_.top().first; }
  std::string_view get_value() const override { return sources_[heap_.top().second]->get_value(); }

 private:
  // The current key of a source, and the index of that source.
  using HeapItem = std::pair<std::string_view, size_t>;

  void push_source(size_t index);
  size_t pop_source();

  std::vector<std::unique_ptr<IndexCursor>> sources_;
  std::priority_queue<HeapItem, std::vector<HeapItem>, std::greater<>> heap_;
  std::string skipped_key_;
  bool needs_prefetch_ = false;
};

}  // namespace reckon
