#include "paxos/storage.h"

#include "common/event_counter.h"
#include "common/stored_value.h"
#include "runtime/background.h"
#include "runtime/space_wait.h"

namespace reckon::paxos {
namespace {

Bytes pad_record(const Bytes& record) {
  std::string padded(record.view());
  padded.resize(round_up_to_sector(record.size()));
  return Bytes::from_string(std::move(padded));
}

}  // namespace

Result<void> Storage::load(bool is_read_only) {
  Result<DirectoryContents> contents = read_directory(file_system_);
  RECKON_RETURN_IF_ERROR(contents);
  state_ = std::move(contents->state);
  log_ = std::move(contents->log);
  encoded_snapshot_ = std::move(contents->encoded_snapshot);
  snapshot_index_ = log_.get_base_index();
  durable_snapshot_index_ = snapshot_index_;
  if (is_read_only) return {};
  if (contents->append_offset) RECKON_RETURN_IF_ERROR(open_log_file(*contents->append_offset));
  // The first write replaces the log file if it can, and with it any bad sector.
  has_changes_ = true;
  return file_system_.sync_directory();
}

Result<void> Storage::open_log_file(uint64_t append_offset) {
  auto file = file_system_.open_file(kLogFileName, OpenMode::Existing);
  RECKON_RETURN_IF_ERROR(file);
  const Result<uint64_t> size = (*file)->get_size();
  RECKON_RETURN_IF_ERROR(size);
  // Valid records after a corrupt one could otherwise follow an appended record.
  if (*size > append_offset) {
    RECKON_RETURN_IF_ERROR((*file)->resize(append_offset));
    RECKON_RETURN_IF_ERROR((*file)->sync());
  }
  log_file_ = std::move(*file);
  log_file_size_ = append_offset;
  log_file_index_ = log_.get_last_index();
  return {};
}

PaxosPosition Storage::get_durable_position() const {
  return durable_index_ >= log_.get_base_index() ? log_.get_position(durable_index_)
                                                 : PaxosPosition{};
}

void Storage::set_promised_ballot(const Ballot& ballot) {
  state_.promised_ballot = ballot;
  has_changes_ = true;
}

void Storage::merge_incarnations(const IncarnationTable& incarnations) {
  for (const auto& [id, incarnation] : incarnations) {
    Incarnation& known_incarnation = state_.incarnations[id];
    if (incarnation <= known_incarnation) continue;
    known_incarnation = incarnation;
    has_changes_ = true;
  }
}

void Storage::raise_commit(uint64_t commit_index, const CommitStamp& stamp) {
  has_changes_ |= commit_index > state_.commit_index;
  state_.commit_index = std::max(state_.commit_index, commit_index);
  state_.commit_stamp = std::max(state_.commit_stamp, stamp);
}

void Storage::append(Entry entry) {
  log_.append(std::move(entry));
  has_changes_ = true;
}

bool Storage::merge_entries(const PaxosPosition& previous, std::vector<Entry> entries) {
  if (!log_.contains(previous)) return false;
  uint64_t index = previous.index;
  for (Entry& entry : entries) {
    if (log_.contains({entry.ballot, ++index})) continue;
    if (index <= state_.commit_index) return false;
    if (index <= log_.get_last_index()) {
      RECKON_COUNT_EVENT("paxos_entries_overwritten");
      log_.truncate_after(index - 1);
      limit_written_indexes(index - 1);
    }
    append(std::move(entry));
  }
  return true;
}

void Storage::save_snapshot(uint64_t index, Bytes encoded_snapshot) {
  snapshot_index_ = index;
  encoded_snapshot_ = std::move(encoded_snapshot);
  if (!std::exchange(is_writing_snapshot_, true)) tasks_.spawn(write_snapshot());
}

void Storage::encode_snapshot(uint64_t index, SnapshotEncoder encode) {
  encoding_task_.spawn(run_encoder(index, std::move(encode)));
}

Task<void> Storage::run_encoder(uint64_t index, SnapshotEncoder encode) {
  const Future<Bytes> encoding = compute_in_background(scheduler_, std::move(encode));
  save_snapshot(index, co_await encoding);
}

void Storage::install_snapshot(const PaxosPosition& position, Bytes encoded_snapshot) {
  // Its result would belong to the replaced log.
  encoding_task_.cancel_all();
  log_.reset(position);
  state_.commit_index = position.index;
  limit_written_indexes(0);
  durable_snapshot_index_.reset();
  has_changes_ = true;
  save_snapshot(position.index, std::move(encoded_snapshot));
}

void Storage::limit_written_indexes(uint64_t index) {
  submitted_index_ = std::min(submitted_index_, index);
  durable_index_ = std::min(durable_index_, index);
  log_file_index_ = std::min(log_file_index_, index);
}

void Storage::sync(Callback<> on_durable) {
  if (on_durable) {
    const bool is_covered = is_writing_log_ && !has_changes_;
    (is_covered ? current_write_waiters_ : next_write_waiters_).push_back(std::move(on_durable));
  }
  if (is_write_scheduled_ || (!has_changes_ && next_write_waiters_.empty())) return;
  is_write_scheduled_ = true;
  scheduler_.defer(guard_.bind([this] { write_log(); }));
}

void Storage::write_log() {
  if (!is_write_scheduled_ || is_writing_log_ || !durable_snapshot_index_) return;
  is_write_scheduled_ = false;
  is_writing_log_ = true;
  current_write_waiters_ = std::exchange(next_write_waiters_, {});
  if (!std::exchange(has_changes_, false)) return finish_log_write();
  tasks_.spawn(can_append() && !is_replacement_due() ? append_log_record() : replace_log_file());
}

bool Storage::can_append() const {
  return log_file_ && log_file_size_ % File::kSectorSize == 0 &&
         log_file_index_ >= log_.get_base_index();
}

bool Storage::is_replacement_due() const {
  return scheduler_.get_time() >= next_replacement_time_ &&
         (log_file_base_index_ != durable_snapshot_index_ ||
          padding_bytes_ > std::max(max_padding_bytes_, log_file_size_ / 2));
}

LogRecord Storage::make_log_record(uint64_t previous_index) {
  submitted_index_ = log_.get_last_index();
  return {state_, log_.get_position(previous_index), log_.read_after(previous_index)};
}

Task<void> Storage::append_log_record() {
  const Bytes unpadded = make_record(encode_stored(make_log_record(log_file_index_)));
  const Bytes record = pad_record(unpadded);
  padding_bytes_ += record.size() - unpadded.size();
  const uint64_t offset = std::exchange(log_file_size_, log_file_size_ + record.size());
  while (true) {
    const Future<Result<void>> write;
    log_file_->write_durably_async(offset, record, write.get_callback());
    const Result<void> written = co_await write;
    if (written) co_return finish_log_write();
    co_await wait_for_space_or_stop(scheduler_, written.error());
  }
}

Task<void> Storage::replace_log_file() {
  const uint64_t base_index = *durable_snapshot_index_;
  // The log can be as large as a snapshot.
  const auto write = compute_in_background(
      scheduler_, [&file_system = file_system_, contents = make_log_record(base_index)]() mutable {
        const Bytes unpadded = make_record(encode_stored(std::exchange(contents, {})));
        return std::pair(
            replace_file(file_system, kLogFileName, pad_record(unpadded).view()).and_then([&] {
              return file_system.open_file(kLogFileName, OpenMode::Existing);
            }),
            unpadded.size());
      });
  const auto [file, unpadded_size] = co_await write;
  if (file) {
    log_file_ = *file;
    log_file_size_ = round_up_to_sector(unpadded_size);
    padding_bytes_ = log_file_size_ - unpadded_size;
    log_file_base_index_ = base_index;
    co_return finish_log_write();
  }
  if (file.error().code == ErrorCode::NoSpace && can_append()) {
    RECKON_COUNT_EVENT("paxos_log_replacement_postponed");
    next_replacement_time_ = scheduler_.get_time() + kSpacePollInterval;
  } else {
    co_await wait_for_space_or_stop(scheduler_, file.error());
  }
  std::ranges::move(next_write_waiters_, std::back_inserter(current_write_waiters_));
  next_write_waiters_ = std::exchange(current_write_waiters_, {});
  has_changes_ = is_write_scheduled_ = true;
  is_writing_log_ = false;
  write_log();
}

void Storage::finish_log_write() {
  waiting_tick_count_ = 0;
  is_writing_log_ = false;
  log_file_index_ = durable_index_ = submitted_index_;
  for (Callback<>& waiter : std::exchange(current_write_waiters_, {})) waiter();
  write_log();
}

Task<void> Storage::write_snapshot() {
  while (true) {
    const Bytes snapshot = encoded_snapshot_;
    const auto write = compute_in_background(scheduler_, [&file_system = file_system_, snapshot] {
      return replace_file(file_system, kSnapshotFileName, make_record(snapshot).view());
    });
    const Result<void> written = co_await write;
    if (written && snapshot.data() == encoded_snapshot_.data()) break;
    if (!written) co_await wait_for_space_or_stop(scheduler_, written.error());
  }
  is_writing_snapshot_ = false;
  // The entries since the previous snapshot stay in memory, for followers that lag slightly.
  if (durable_snapshot_index_) log_.discard_through(*durable_snapshot_index_);
  durable_snapshot_index_ = snapshot_index_;
  has_changes_ = true;
  write_log();
}

}  // namespace reckon::paxos
