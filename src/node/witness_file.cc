#include "node/witness_file.h"

#include <spdlog/spdlog.h>

#include "common/checksummed_record.h"
#include "common/event_counter.h"
#include "common/stored_value.h"
#include "runtime/file_salvage.h"
#include "runtime/space_wait.h"

namespace reckon {
namespace {

constexpr const char* kWitnessFileName = "witness";
constexpr uint32_t kWitnessFormatVersion = 2;
constexpr size_t kSlotSize = File::kSectorSize;
constexpr size_t kSlotCount = 2;
constexpr ClusterTime::duration kMaxClusterTimeLag{10};

struct SlotContent {
  static constexpr size_t kVersion1FieldCount = 2;
  uint64_t write_number = 0;
  WitnessState state;
  // At most CheckCommitRequest::kMaxLineageCount, which fit in a slot.
  std::vector<Lineage> ancestors;
  // Release 0.3 ignores it.
  ClusterTime cluster_time;
};

std::string encode_slot(const SlotContent& content) {
  std::string slot(
      make_checksummed_record(kWitnessFormatVersion, encode_stored(content).view()).view());
  slot.resize(kSlotSize);
  return slot;
}

// Returns the newest slot that is intact, or a default value if none is.
Result<SlotContent> decode_newest_slot(const Bytes& file_contents) {
  std::optional<SlotContent> newest;
  for (size_t index = 0; index < kSlotCount; ++index) {
    Bytes slot = file_contents.slice(index * kSlotSize, kSlotSize);
    const Result<Bytes> body =
        take_checksummed_record(slot, kWitnessFormatVersion, kWitnessFileName);
    if (has_error_code(body, ErrorCode::Corrupt)) continue;
    RECKON_RETURN_IF_ERROR(body);
    const auto content = decode_stored<SlotContent>(*body);
    RECKON_RETURN_IF_ERROR(content);
    if (!newest || content->write_number > newest->write_number) newest = *content;
  }
  if (!newest) {
    // The monitors already allow for a node that returns with an old disk.
    RECKON_COUNT_EVENT("node_witness_file_corrupt");
    spdlog::warn("both slots of file \"{}\" are corrupt; using an empty witness state",
                 kWitnessFileName);
  }
  return newest.value_or(SlotContent{});
}

}  // namespace

WitnessFile::WitnessFile(Scheduler& scheduler, Duration write_delay)
    : scheduler_(scheduler), write_delay_(write_delay), write_timer_(scheduler) {}

Result<void> WitnessFile::load_state(FileSystem& file_system) {
  auto file = file_system.open_file(kWitnessFileName, OpenMode::Existing);
  if (has_error_code(file, ErrorCode::NotFound)) {
    const auto created =
        replace_file(file_system, kWitnessFileName, encode_slot({}) + encode_slot({}));
    // On a full disk the file starts empty, and the writes extend it.
    if (!has_error_code(created, ErrorCode::NoSpace)) RECKON_RETURN_IF_ERROR(created);
    file = file_system.open_file(kWitnessFileName, OpenMode::CreateIfAbsent);
    if (!created) RECKON_RETURN_IF_ERROR(file_system.sync_directory());
  }
  RECKON_RETURN_IF_ERROR(file);
  file_ = std::move(*file);
  const auto content = salvage_file(file_system, kWitnessFileName).and_then(decode_newest_slot);
  RECKON_RETURN_IF_ERROR(content);
  write_number_ = content->write_number;
  state_ = durable_state_ = content->state;
  ancestors_ = content->ancestors;
  cluster_time_ = durable_cluster_time_ = content->cluster_time;
  return {};
}

bool WitnessFile::admit_stamp(const CommitStamp& stamp) {
  const CommitStamp& highest_commit = state_.highest_commit;
  if (highest_commit.index == 0 || have_same_lineage(stamp.ballot, highest_commit.ballot)) {
    return admit_verified_stamp(stamp);
  }
  lineage_listener_(stamp);
  return false;
}

bool WitnessFile::admit_verified_stamp(const CommitStamp& stamp) {
  if (!state_.admit_stamp(stamp)) {
    RECKON_COUNT_EVENT("node_superseded_monitor_reply");
    return false;
  }
  if (has_current_ancestors()) ancestors_.back().last_position = state_.highest_commit;
  if (state_ != durable_state_ && !write_timer_.is_running()) {
    write_timer_.start(write_delay_, [this] {
      if (state_ != durable_state_) start_write();
    });
  }
  return true;
}

bool WitnessFile::has_current_ancestors() const {
  return !ancestors_.empty() &&
         have_same_lineage(ancestors_.back().last_position.ballot, state_.highest_commit.ballot);
}

void WitnessFile::record_monitor_count(uint32_t count) {
  if (!has_current_ancestors() ||
      std::exchange(ancestors_.back().last_member_count, count) == count)
    return;
  tasks_.spawn(save_ancestors());
}

// A write that is in progress has the previous ones.
Task<void> WitnessFile::save_ancestors() {
  if (is_writing_) co_await rewrite_state();
  start_write();
}

void WitnessFile::raise_min_generation(uint64_t generation) {
  state_.min_generation = std::max(state_.min_generation, generation);
}

void WitnessFile::record_cluster_time(ClusterTime time) {
  cluster_time_ = time;
  if (time >= durable_cluster_time_ + kMaxClusterTimeLag) start_write();
}

Task<void> WitnessFile::sync_state() {
  const WitnessState required = state_;
  while (durable_state_.highest_commit < required.highest_commit ||
         durable_state_.min_generation < required.min_generation) {
    co_await rewrite_state();
  }
}

Future<> WitnessFile::rewrite_state() {
  Future<> written;
  write_waiters_.emplace_back(written.get_callback());
  start_write();
  return written;
}

void WitnessFile::start_write() {
  if (is_writing_) return;
  is_writing_ = true;
  write_timer_.cancel();
  tasks_.spawn(write_slot());
}

Task<void> WitnessFile::write_slot() {
  const SlotContent content{write_number_ + 1, state_, ancestors_, cluster_time_};
  while (true) {
    write_start_time_ = scheduler_.get_time();
    const Future<Result<void>> write;
    file_->write_durably_async(content.write_number % kSlotCount * kSlotSize,
                               Bytes::from_string(encode_slot(content)), write.get_callback());
    const Result<void> written = co_await write;
    last_write_latency_ = scheduler_.get_time() - *std::exchange(write_start_time_, std::nullopt);
    if (written) break;
    co_await wait_for_space_or_stop(scheduler_, written.error());
  }
  is_writing_ = false;
  ++write_number_;
  durable_state_ = content.state;
  durable_cluster_time_ = content.cluster_time;
  for (Callback<>& waiter : std::exchange(write_waiters_, {})) waiter();
}

}  // namespace reckon
