#pragma once

#include <queue>
#include <vector>

#include "store/index.h"

namespace reckon {

// Merges cursors. For each key the earliest source wins. An empty value marks an erased key.
class MergingCursor final : public IndexCursor {
 public:
  enum class ErasedKeys : uint8_t { Include, Skip };

  MergingCursor(std::vector<std::unique_ptr<IndexCursor>> sources, ErasedKeys erased_keys)
      : sources_(std::move(sources)), erased_keys_(erased_keys) {}

  void seek_key(std::string_view key) override;
  bool has_row() const override { return !heap_.empty(); }
  void advance_key() override;
  std::string_view get_key() const override { return heap_.top().first; }
  std::string_view get_value() const override { return sources_[heap_.top().second]->get_value(); }

 private:
  // The current key of a source, and the index of that source.
  using HeapItem = std::pair<std::string_view, size_t>;

  void push_source(size_t index);
  void skip_current_key();
  void skip_erased_keys();

  std::vector<std::unique_ptr<IndexCursor>> sources_;
  ErasedKeys erased_keys_;
  std::priority_queue<HeapItem, std::vector<HeapItem>, std::greater<>> heap_;
  std::string skipped_key_;
};

}  // namespace reckon
