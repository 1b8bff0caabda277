#include "monitor/rebuild/survivor.h"

#include "common/stored_value.h"
#include "paxos/applier.h"

namespace reckon {
namespace {

class LogReplayer final : public paxos::StateMachine {
 public:
  explicit LogReplayer(ReplicatedState& state) : state_(state) {}

  // Returns the error of the first command that could not be applied.
  const Result<void>& get_result() const { return result_; }

  Bytes apply_command(const Bytes& encoded) override {
    if (!result_) return {};
    const Result<MonitorCommand> command = decode_stored<MonitorCommand>(encoded);
    result_ = command ? state_.apply_command(*command) : forward_error(command);
    return {};
  }

  void skip_identifiers(uint64_t count) override { state_.skip_identifiers(count); }
  paxos::SnapshotEncoder capture_snapshot() const override { return state_.capture_snapshot(); }
  Result<void> load_snapshot(const Bytes& encoded) override {
    return state_.load_snapshot(encoded);
  }
  paxos::WitnessSet get_witnesses() const override { return {}; }
  void start_leading() override {}
  void stop_leading() override {}

 private:
  ReplicatedState& state_;
  Result<void> result_;
};

}  // namespace

Result<Survivor> load_survivor(Scheduler& scheduler, FileSystem& file_system) {
  Survivor survivor;
  LogReplayer replayer(survivor.state);
  const paxos::Options options{.snapshot_threshold_bytes = SIZE_MAX};
  paxos::Storage storage(scheduler, file_system, /*max_padding_bytes=*/0);
  paxos::Applier applier(options, storage, replayer);
  RECKON_RETURN_IF_ERROR(storage.load(/*is_read_only=*/true));
  RECKON_RETURN_IF_ERROR(applier.load());
  survivor.last_position = storage.get_log().get_last_position();
  survivor.commit_position = storage.get_log().get_position(storage.get_state().commit_index);
  survivor.promised_ballot = storage.get_state().promised_ballot;
  survivor.committed_map = survivor.state.get_map();
  survivor.history = applier.build_history();
  applier.commit(survivor.last_position.index, survivor.last_position);
  RECKON_RETURN_IF_ERROR(replayer.get_result());
  return survivor;
}

}  // namespace reckon
