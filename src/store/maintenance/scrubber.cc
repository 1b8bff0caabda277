#include "store/maintenance/scrubber.h"

#include "common/event_counter.h"
#include "common/result.h"

namespace reckon {
namespace {

// A series of corruption marks ends after this time without one.
constexpr Duration kMarkSaveDelay = 5s;
// The pause between two scrubs for unlisted corruption while the listed keys are not repaired.
constexpr Duration kMaxRepetitionDelay = 1min;

}  // namespace

Scrubber::Scrubber(Scheduler& scheduler, StoreState& state, SegmentLog& log, ObjectReader& reader,
                   Checkpointer& checkpointer)
    : scheduler_(scheduler),
      state_(state),
      pass_(scheduler, state, log, reader),
      checkpointer_(checkpointer),
      timer_(scheduler),
      task_(scheduler, [this] { return run_scrubs(); }) {
  schedule_scrub();
  // Release 0.3 saved only the position.
  state_.scrub.is_running |= state_.scrub.pool != PoolId() || !state_.scrub.key.empty();
  if (state_.scrub.is_running) task_.request_run();
  if (std::exchange(state_.scrub.has_unsaved_marks, false))
    state_.objects.set_unlisted_corruption(true);
  state_.objects.set_corruption_listener([this] { save_marks(); });
  state_.shards.set_corruption_listener([this] { save_marks(); });
}

void Scrubber::request_scrub() {
  is_scrub_requested_ = true;
  task_.request_run();
}

// A series of marks takes two checkpoints, however long it is.
void Scrubber::save_marks() {
  if (!std::exchange(state_.scrub.has_unsaved_marks, true)) checkpointer_.request_checkpoint();
  mark_save_timer_.start(kMarkSaveDelay, [this] {
    state_.scrub.has_unsaved_marks = false;
    checkpointer_.request_checkpoint();
  });
}

void Scrubber::repeat_scrub_if_due() {
  const ObjectIndex::State& objects = state_.objects.get_state();
  if (objects.has_unlisted_corruption && !is_running() &&
      (objects.corrupt_keys.size() <= state_.options.max_corrupt_key_count / 2 ||
       get_scrub_age() >= kMaxRepetitionDelay)) {
    request_scrub();
  }
}

bool Scrubber::has_unlisted_corruption() const {
  return state_.scrub.has_unlisted_corruption || state_.objects.get_state().has_unlisted_corruption;
}

Duration Scrubber::get_scrub_age() const {
  return std::max<Duration>(scheduler_.get_wall_time() - state_.scrub.completion_time, 0s);
}

void Scrubber::schedule_scrub() {
  const Duration interval = state_.options.scrub_interval;
  timer_.start(interval - std::min(interval, get_scrub_age()), [this] {
    if (!is_running()) request_scrub();
  });
}

Task<void> Scrubber::run_scrubs() {
  if (state_.scrub.is_running) co_await finish_scrub();
  if (!std::exchange(is_scrub_requested_, false)) co_return;
  begin_scrub();
  co_await finish_scrub();
}

void Scrubber::begin_scrub() {
  state_.scrub.is_running = true;
  state_.scrub.has_unlisted_corruption = has_unlisted_corruption();
  state_.objects.set_unlisted_corruption(false);
  checkpointer_.request_checkpoint();
}

Task<void> Scrubber::finish_scrub() {
  timer_.cancel();
  co_await pass_.scrub_records();
  co_await scrub_other_files();
  ++state_.statistics.completed_scrub_count;
  RECKON_COUNT_EVENT("store_scrub_completed");
  state_.scrub = {.completion_time = scheduler_.get_wall_time()};
  // Also moves the start of replay past any corrupt record.
  checkpointer_.request_checkpoint();
  schedule_scrub();
}

// Otherwise damage to these could accumulate on many nodes, unnoticed until all of them restart.
Task<void> Scrubber::scrub_other_files() {
  const Result<void> scrubbed = co_await compute_in_background(
      scheduler_,
      [&file_system = state_.file_system, identity = state_.identity,
       scrub_index = state_.index->begin_scrub()]() mutable -> Result<void> {
        RECKON_RETURN_IF_ERROR(scrub_index());
        return save_identity(file_system, identity);
      });
  if (!scrubbed && !has_error_code(scrubbed, ErrorCode::NoSpace)) {
    scheduler_.stop_with_error(scrubbed.error());
  }
}

}  // namespace reckon
