#include "paxos/storage.h"

#include "common/event_counter.h"
#include "common/stored_value.h"
#include "runtime/background.h"

namespace reckon::paxos {

Result<void> Storage::load() {
  Result<DirectoryContents> contents = read_directory(file_system_);
  RECKON_RETURN_IF_ERROR(contents);
  state_ = std::move(contents->state);
  log_ = std::move(contents->log);
  encoded_snapshot_ = std::move(contents->encoded_snapshot);
  snapshot_index_ = log_.get_base_index();
  durable_snapshot_index_ = snapshot_index_;
  // What was read may be only in the page cache. The first write replaces the log file, and with it
  // any torn tail.
  has_changes_ = true;
  return file_system_.sync_directory();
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
  if (!is_writing_snapshot_) write_snapshot();
}

void Storage::install_snapshot(const PaxosPosition& position, Bytes encoded_snapshot) {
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
  if (!std::exchange(has_changes_, false)) return finish_log_write({});

  const bool can_append = log_file_ && log_file_base_index_ == *durable_snapshot_index_ &&
                          submitted_index_ >= log_file_base_index_ && !has_excess_padding();
  if (!can_append) submitted_index_ = log_file_base_index_ = *durable_snapshot_index_;
  Bytes record = make_record(encode_stored(
      LogRecord{state_, log_.get_position(submitted_index_), log_.read_after(submitted_index_)}));
  submitted_index_ = log_.get_last_index();
  if (!can_append) padding_bytes_ = 0;
  record = pad_record(record);
  if (!can_append) return replace_log_file(std::move(record));

  const uint64_t offset = std::exchange(log_file_size_, log_file_size_ + record.size());
  log_file_->write_durably_async(
      offset, std::move(record),
      guard_.bind([this](const Result<void>& result) { finish_log_write(result); }));
}

bool Storage::has_excess_padding() const {
  return padding_bytes_ > std::max(max_padding_bytes_, log_file_size_ / 2);
}

Bytes Storage::pad_record(const Bytes& record) {
  std::string padded(record.view());
  padded.resize(round_up_to_sector(record.size()));
  padding_bytes_ += padded.size() - record.size();
  return Bytes::from_string(std::move(padded));
}

void Storage::replace_log_file(Bytes record) {
  log_file_size_ = record.size();
  auto write_file = [&file_system = file_system_, record = std::move(record)] {
    return replace_file(file_system, kLogFileName, record.view()).and_then([&] {
      return file_system.open_file(kLogFileName, OpenMode::Existing);
    });
  };
  auto handle_file = [this](const Result<std::shared_ptr<File>>& file) {
    if (!file) return finish_log_write(forward_error(file));
    log_file_ = *file;
    finish_log_write({});
  };
  compute_in_background(scheduler_, std::move(write_file), guard_.bind(handle_file));
}

void Storage::finish_log_write(const Result<void>& result) {
  if (!result) return scheduler_.stop_with_error(result.error());
  is_writing_log_ = false;
  durable_index_ = submitted_index_;
  for (Callback<>& waiter : std::exchange(current_write_waiters_, {})) waiter();
  write_log();
}

void Storage::write_snapshot() {
  is_writing_snapshot_ = true;
  auto write_file = [&file_system = file_system_, snapshot = encoded_snapshot_] {
    return replace_file(file_system, kSnapshotFileName, make_record(snapshot).view());
  };
  auto handle_result = [this, snapshot = encoded_snapshot_](const Result<void>& result) {
    if (!result) return scheduler_.stop_with_error(result.error());
    finish_snapshot_write(snapshot);
  };
  compute_in_background(scheduler_, std::move(write_file), guard_.bind(std::move(handle_result)));
}

void Storage::finish_snapshot_write(const Bytes& written_snapshot) {
  if (written_snapshot.data() != encoded_snapshot_.data()) return write_snapshot();
  is_writing_snapshot_ = false;
  // The entries since the previous snapshot stay in memory, for followers that lag slightly.
  if (durable_snapshot_index_) log_.discard_through(*durable_snapshot_index_);
  durable_snapshot_index_ = snapshot_index_;
  has_changes_ = true;
  write_log();
}

}  // namespace reckon::paxos
