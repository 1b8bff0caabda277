#include "store/index/change_buffer.h"

#include "store/index/index_key.h"
#include "store/index/merging_cursor.h"
#include "store/index/row_cursor.h"

namespace reckon {
namespace {

constexpr size_t kRunSize = 4096;
// What a table file adds to a row: a sequence number, lengths, and bits of the filter.
constexpr size_t kRowOverheadBytes = 13;

}  // namespace

ChangeBuffer::Run::const_iterator ChangeBuffer::Run::lower_bound(std::string_view key) const {
  return std::ranges::lower_bound(*this, key, {}, &Change::get_key);
}

void ChangeBuffer::add_change(std::string_view key, std::string_view value) {
  auto* const bytes = static_cast<char*>(arena_.allocate(key.size() + value.size(), 1));
  key.copy(bytes, key.size());
  value.copy(bytes + key.size(), value.size());
  const Change change{bytes, static_cast<uint32_t>(value.size()), static_cast<uint16_t>(key.size()),
                      unsorted_count_};
  if (supports_lookup(key)) values_[HashedKey::from_text(change.get_key())] = change.get_value();

  runs_.back().push_back(change);
  ++unsorted_count_;
  ++change_count_;
  byte_count_ += key.size() + value.size() + kRowOverheadBytes;
  if (runs_.back().size() == kRunSize) {
    sort_last_run();
    runs_.emplace_back();
  }
}

std::optional<std::string_view> ChangeBuffer::find_value(const HashedKey& key) const {
  const auto position = values_.find(key);
  if (position == values_.end()) return std::nullopt;
  return position->second;
}

void ChangeBuffer::sort_last_run() {
  if (unsorted_count_ == 0) return;
  Run& run = runs_.back();
  const auto unsorted = run.end() - std::exchange(unsorted_count_, 0);
  std::sort(unsorted, run.end(), [](const Change& left, const Change& right) {
    const int order = left.get_key().compare(right.get_key());
    return order != 0 ? order < 0 : left.number > right.number;
  });
  // Both algorithms keep the first of equal keys, which is the latest change.
  const auto unique_end = std::ranges::unique(unsorted, run.end(), {}, &Change::get_key).begin();
  Run merged;
  merged.reserve(run.size());
  std::ranges::set_union(unsorted, unique_end, run.begin(), unsorted, std::back_inserter(merged),
                         {}, &Change::get_key, &Change::get_key);
  run = std::move(merged);
}

std::unique_ptr<IndexCursor> ChangeBuffer::open_cursor(const std::string& prefix) const {
  std::vector<std::unique_ptr<IndexCursor>> sources;
  for (auto run = runs_.rbegin(); run != runs_.rend(); ++run) {
    sources.push_back(std::make_unique<RowCursor<Run>>(*run, prefix));
  }
  return std::make_unique<MergingCursor>(std::move(sources));
}

}  // namespace reckon
