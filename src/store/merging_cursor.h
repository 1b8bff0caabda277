#pragma once

#include <vector>

#include "store/index.h"

namespace reckon {

// Merges cursors. For each key the earliest source wins, and an empty value hides the key.
class MergingCursor final : public IndexCursor {
 public:
  explicit MergingCursor(std::vector<std::unique_ptr<IndexCursor>> sources)
      : sources_(std::move(sources)) {}

  void seek_key(std::string_view key) override {
    for (const auto& source : sources_) source->seek_key(key);
    select_visible_row();
  }

  bool has_row() const override { return current_ != nullptr; }

  void advance_key() override {
    skip_current_key();
    select_visible_row();
  }

  std::string_view get_key() const override { return current_->get_key(); }
  std::string_view get_value() const override { return current_->get_value(); }

 private:
  void select_visible_row() {
    while (true) {
      current_ = nullptr;
      for (const auto& source : sources_) {
        if (source->has_row() && (!has_row() || source->get_key() < get_key())) {
          current_ = source.get();
        }
      }
      if (!has_row() || !get_value().empty()) return;
      skip_current_key();
    }
  }

  void skip_current_key() {
    for (const auto& source : sources_) {
      if (source.get() != current_ && source->has_row() && source->get_key() == get_key()) {
        source->advance_key();
      }
    }
    current_->advance_key();
  }

  std::vector<std::unique_ptr<IndexCursor>> sources_;
  IndexCursor* current_ = nullptr;
};

}  // namespace reckon
