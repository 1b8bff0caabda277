#pragma once

#include "store/index/index.h"

namespace reckon {

// A cursor over the rows of a sorted container whose keys start with a prefix.
template <typename Container>
class RowCursor final : public IndexCursor {
 public:
  RowCursor(const Container& rows, std::string prefix) : rows_(rows), prefix_(std::move(prefix)) {}

  void seek_key(std::string_view key) override { position_ = rows_.lower_bound(key); }
  bool has_row() const override {
    return position_ != rows_.end() && get_key().starts_with(prefix_);
  }
  void advance_key() override {
    ++position_;
    // A merge of many cursors otherwise waits for memory at every key.
    if constexpr (std::random_access_iterator<decltype(position_)>) {
      if (rows_.end() - position_ > 1) __builtin_prefetch(position_[1].get_key().data());
    }
  }
  std::string_view get_key() const override { return position_->get_key(); }
  std::string_view get_value() const override { return position_->get_value(); }

 private:
  const Container& rows_;
  std::string prefix_;
  typename Container::const_iterator position_;
};

}  // namespace reckon
