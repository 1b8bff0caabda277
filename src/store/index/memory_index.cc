#include "store/index/memory_index.h"

#include <absl/container/btree_set.h>

#include <atomic>
#include <map>

#include "common/assertion.h"
#include "common/stored_value.h"
#include "store/index/index_row.h"
#include "store/index/row_cursor.h"
#include "store/store_files.h"

namespace reckon {
namespace {

constexpr std::string_view kFilePrefix = "index-";

struct KeyOrder : std::less<std::string_view> {
  using is_transparent = void;
};

using Rows = absl::btree_set<IndexRow, KeyOrder>;

// Holds the changes since the preceding file and the next part of a rolling snapshot. A file is
// obsolete once the snapshot rows of the later files cover all keys.
struct MemoryCheckpoint {
  static constexpr size_t kVersion1FieldCount = 2;
  uint64_t first_required_number = 1;
  // In the order of application. An empty value erases its key.
  std::vector<std::pair<std::string, std::string>> rows;
};

Result<void> write_checkpoint_file(FileSystem& file_system, uint64_t number,
                                   const MemoryCheckpoint& file) {
  RECKON_RETURN_IF_ERROR(write_checksummed_file(
      file_system, make_numbered_name(kFilePrefix, number), encode_stored(file).view()));
  const auto numbers = list_file_numbers(file_system, kFilePrefix);
  RECKON_RETURN_IF_ERROR(numbers);
  for (const uint64_t old_number : *numbers) {
    if (old_number >= file.first_required_number) break;
    RECKON_RETURN_IF_ERROR(file_system.remove_file(make_numbered_name(kFilePrefix, old_number)));
  }
  return {};
}

class MemoryIndex final : public Index {
 public:
  explicit MemoryIndex(FileSystem& file_system) : file_system_(file_system) {}

  Result<void> load_files() {
    const auto numbers = list_file_numbers(file_system_, kFilePrefix);
    RECKON_RETURN_IF_ERROR(numbers);
    if (numbers->empty()) return {};
    last_number_ = numbers->back();
    const auto last_file = read_checkpoint_file(last_number_);
    RECKON_RETURN_IF_ERROR(last_file);
    next_file_.first_required_number = last_file->first_required_number;
    for (uint64_t number = last_file->first_required_number; number <= last_number_; ++number) {
      const auto file = read_checkpoint_file(number);
      RECKON_RETURN_IF_ERROR(file);
      for (const auto& [key, value] : file->rows) apply_change(key, value);
    }
    return {};
  }

  std::string_view find_value(std::string_view key) override {
    const auto row = rows_.find(key);
    return row == rows_.end() ? std::string_view() : row->get_value();
  }

  bool is_value_cached(std::string_view /*key*/) override { return true; }
  void prefetch_value(std::string_view /*key*/, Callback<> on_ready) override { on_ready(); }

  void prefetch_batch(std::vector<std::string> /*keys*/, Callback<> on_ready) override {
    on_ready();
  }

  void prefetch_rows(std::string /*prefix*/, std::string /*key*/, Callback<> on_ready) override {
    on_ready();
  }

  std::unique_ptr<IndexCursor> open_cursor(std::string prefix, CursorMode /*mode*/) override {
    return std::make_unique<RowCursor<Rows>>(rows_, std::move(prefix));
  }

  Result<void> get_status() const override { return {}; }

  // The rows were verified when they were loaded, so the cause is not on the disk.
  void report_damage(std::string description) override { RECKON_ASSERT(false, "{}", description); }

  void put_value(std::string_view key, std::string_view value) override {
    changed_bytes_ += key.size() + value.size();
    next_file_.rows.emplace_back(key, value);
    apply_change(key, value);
  }

  uint64_t get_change_count() const override { return next_file_.rows.size(); }

  BlockingWork begin_checkpoint() override {
    ++last_number_;
    changed_bytes_ = 0;
    if (has_damaged_file_->exchange(false)) {
      snapshot_position_.key.clear();
      file_starts_.clear();
      add_snapshot_rows(rows_.size());
    } else {
      add_snapshot_rows(next_file_.rows.size());
    }
    set_file_size(last_number_, get_stored_size(next_file_));
    MemoryCheckpoint file{next_file_.first_required_number, std::exchange(next_file_.rows, {})};
    return [&file_system = file_system_, number = last_number_, file = std::move(file)] {
      return write_checkpoint_file(file_system, number, file);
    };
  }

  void finish_checkpoint() override {
    while (file_sizes_.begin()->first < next_file_.first_required_number) {
      disk_bytes_ -= file_sizes_.extract(file_sizes_.begin()).mapped();
    }
  }

  BlockingWork begin_scrub() override {
    return
        [&file_system = file_system_, files = file_sizes_, has_damaged_file = has_damaged_file_] {
          for (const auto& [number, size] : files) {
            const auto contents =
                read_checksummed_file(file_system, make_numbered_name(kFilePrefix, number));
            // A concurrent checkpoint creates and removes files.
            if (!contents && !has_error_code(contents, ErrorCode::NotFound)) {
              *has_damaged_file = true;
            }
          }
          return Result<void>();
        };
  }

  // The rolling snapshot frees that space.
  BlockingWork begin_merge() override {
    return [] { return Result<void>(); };
  }

  // A checkpoint adds one snapshot row for each change.
  IndexSize get_size() const override {
    return {.disk_bytes = disk_bytes_, .buffered_bytes = 2 * changed_bytes_};
  }

 private:
  // Where the rolling snapshot continues.
  struct SnapshotPosition {
    uint64_t pass_number = 1;
    std::string key;

    friend auto operator<=>(const SnapshotPosition&, const SnapshotPosition&) = default;
  };

  Result<MemoryCheckpoint> read_checkpoint_file(uint64_t number) {
    const std::string name = make_numbered_name(kFilePrefix, number);
    const auto contents = read_checksummed_file(file_system_, name);
    if (has_error_code(contents, ErrorCode::NotFound)) {
      return make_error(ErrorCode::Corrupt, "file {} is missing", name);
    }
    RECKON_RETURN_IF_ERROR(contents);
    set_file_size(number, contents->size());
    return decode_stored<MemoryCheckpoint>(*contents);
  }

  void set_file_size(uint64_t number, uint64_t size) {
    disk_bytes_ += size - std::exchange(file_sizes_[number], size);
  }

  void apply_change(std::string_view key, std::string_view value) {
    auto position = rows_.lower_bound(key);
    if (position != rows_.end() && position->get_key() == key) position = rows_.erase(position);
    if (!value.empty()) rows_.insert(position, IndexRow(key, value));
  }

  void add_snapshot_rows(size_t row_count) {
    file_starts_[last_number_] = snapshot_position_;
    auto& [pass_number, key] = snapshot_position_;
    auto row = rows_.lower_bound(key);
    for (; row != rows_.end() && row_count > 0; ++row, --row_count) {
      next_file_.rows.emplace_back(row->get_key(), row->get_value());
    }
    key = row == rows_.end() ? "" : row->get_key();
    if (row == rows_.end()) ++pass_number;

    // The files from one that started a whole pass ago contain every row.
    const SnapshotPosition previous_pass{pass_number - 1, key};
    while (!file_starts_.empty() && file_starts_.begin()->second <= previous_pass) {
      next_file_.first_required_number = file_starts_.extract(file_starts_.begin()).key();
    }
  }

  FileSystem& file_system_;
  Rows rows_;
  MemoryCheckpoint next_file_;
  uint64_t last_number_ = 0;
  SnapshotPosition snapshot_position_;
  // The value of `snapshot_position_` before each file of the last pass, by file number.
  std::map<uint64_t, SnapshotPosition> file_starts_;
  std::map<uint64_t, uint64_t> file_sizes_;
  uint64_t disk_bytes_ = 0;
  uint64_t changed_bytes_ = 0;
  std::shared_ptr<std::atomic<bool>> has_damaged_file_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace

Result<std::unique_ptr<Index>> open_memory_index(FileSystem& file_system) {
  auto index = std::make_unique<MemoryIndex>(file_system);
  RECKON_RETURN_IF_ERROR(index->load_files());
  return index;
}

}  // namespace reckon
