#include "store/index_row.h"

namespace reckon {
namespace {

class SortedRowsCursor final : public IndexCursor {
 public:
  SortedRowsCursor(const SortedRows::Container& rows, std::string prefix)
      : rows_(rows), prefix_(std::move(prefix)) {}

  void seek_key(std::string_view key) override { position_ = rows_.lower_bound(key); }
  bool has_row() const override {
    return position_ != rows_.end() && get_key().starts_with(prefix_);
  }
  void advance_key() override { ++position_; }
  std::string_view get_key() const override { return position_->get_key(); }
  std::string_view get_value() const override { return position_->get_value(); }

 private:
  const SortedRows::Container& rows_;
  std::string prefix_;
  SortedRows::Container::const_iterator position_;
};

}  // namespace

const IndexRow* SortedRows::find_row(std::string_view key) const {
  const auto position = rows_.find(key);
  return position == rows_.end() ? nullptr : &*position;
}

void SortedRows::put_row(std::string_view key, std::string_view value) {
  auto position = rows_.lower_bound(key);
  if (position != rows_.end() && position->get_key() == key) position = rows_.erase(position);
  rows_.insert(position, IndexRow(key, value));
}

std::unique_ptr<IndexCursor> SortedRows::open_cursor(std::string prefix) const {
  return std::make_unique<SortedRowsCursor>(rows_, std::move(prefix));
}

}  // namespace reckon
