#pragma once

#include "paxos/disk_format.h"
#include "paxos/state_machine.h"
#include "runtime/scheduler.h"
#include "runtime/task.h"

namespace reckon::paxos {

// A monitor's persistent Paxos state. A change takes effect in memory at once, and reaches the disk
// with the next sync(). A write waits for free space, and any other failure stops the process.
// While the disk has no room to replace the log file, records are appended to it.
class Storage {
 public:
  // The log file is rewritten once its padding exceeds `max_padding_bytes` and half of its size.
  Storage(Scheduler& scheduler, FileSystem& file_system, uint64_t max_padding_bytes)
      : scheduler_(scheduler), file_system_(file_system), max_padding_bytes_(max_padding_bytes) {}

  // Blocks.
  Result<void> load(bool is_read_only = false);

  const Log& get_log() const { return log_; }
  const AcceptorState& get_state() const { return state_; }
  // Empty if this monitor has no state.
  const Bytes& get_encoded_snapshot() const { return encoded_snapshot_; }
  PaxosPosition get_snapshot_position() const { return log_.get_position(snapshot_index_); }
  // Returns the end of the part of the log that is on disk, or a zero position.
  PaxosPosition get_durable_position() const;
  bool is_writing_snapshot() const {
    return is_writing_snapshot_ || encoding_task_.get_task_count() > 0;
  }
  // Returns for how many calls of handle_tick() the log has been waiting for one write.
  uint64_t get_waiting_tick_count() const { return waiting_tick_count_; }
  void handle_tick() { waiting_tick_count_ += is_write_scheduled_ || is_writing_log_; }

  void set_promised_ballot(const Ballot& ballot);
  void merge_incarnations(const IncarnationTable& incarnations);
  void raise_commit(uint64_t commit_index, const CommitStamp& stamp);

  void append(Entry entry);
  // Makes `entries` follow `previous`, truncating the log at the first entry that differs. Returns
  // false if the log lacks `previous` or that entry is committed.
  [[nodiscard]] bool merge_entries(const PaxosPosition& previous, std::vector<Entry> entries);

  // Stores a snapshot of this log through `index`, and then truncates the log.
  void save_snapshot(uint64_t index, Bytes encoded_snapshot);
  // The same, once `encode` has run on a background thread.
  void encode_snapshot(uint64_t index, SnapshotEncoder encode);
  // Replaces the log and the commit index by another monitor's snapshot.
  void install_snapshot(const PaxosPosition& position, Bytes encoded_snapshot);

  // Starts a group commit. `on_durable`, if not null, runs once all earlier changes are on disk.
  void sync(Callback<> on_durable = nullptr);

 private:
  void limit_written_indexes(uint64_t index);
  Result<void> open_log_file(uint64_t append_offset);
  void write_log();
  bool can_append() const;
  bool is_replacement_due() const;
  LogRecord make_log_record(uint64_t previous_index);
  Task<void> append_log_record();
  Task<void> replace_log_file();
  void finish_log_write();
  Task<void> run_encoder(uint64_t index, SnapshotEncoder encode);
  Task<void> write_snapshot();

  Scheduler& scheduler_;
  FileSystem& file_system_;
  const uint64_t max_padding_bytes_;
  AcceptorState state_;
  Log log_;

  // Null if the next write must replace the file.
  std::shared_ptr<File> log_file_;
  uint64_t log_file_size_ = 0;
  uint64_t padding_bytes_ = 0;
  // Absent until this process has replaced the file.
  std::optional<uint64_t> log_file_base_index_;
  // The entries through this index are in `log_file_`.
  uint64_t log_file_index_ = 0;
  MonotonicTime next_replacement_time_ = MonotonicTime::min();
  // The entries through `submitted_index_` are on disk or in the write in progress.
  uint64_t submitted_index_ = 0;
  uint64_t durable_index_ = 0;
  bool has_changes_ = false;
  bool is_write_scheduled_ = false;
  bool is_writing_log_ = false;
  uint64_t waiting_tick_count_ = 0;
  std::vector<Callback<>> next_write_waiters_;
  std::vector<Callback<>> current_write_waiters_;

  Bytes encoded_snapshot_;
  uint64_t snapshot_index_ = 0;
  // Absent until an installed snapshot is on disk. Log writes wait meanwhile.
  std::optional<uint64_t> durable_snapshot_index_;
  bool is_writing_snapshot_ = false;

  LifetimeGuard guard_;
  TaskScope encoding_task_;
  TaskScope tasks_;
};

}  // namespace reckon::paxos
