#include "node/commit_time_file.h"

#include "common/checksummed_record.h"
#include "common/event_counter.h"
#include "common/stored_value.h"
#include "pg/context/layout_check.h"
#include "runtime/background.h"
#include "runtime/file_salvage.h"

namespace reckon {
namespace {

constexpr const char* kCommitTimeFileName = "commit-times";
constexpr uint32_t kCommitTimeFormatVersion = 1;
// These count from the last watermark, which in a busy pg is as new as the crash. The older samples
// cover a gateway's margin for clock drift and the margin of the expiry clock.
constexpr Duration kSavedSampleAges[] = {8s, 4s, 2s, 1s, 500ms, 0s};

// An older and longer record may remain behind this one.
Result<void> write_commit_time_record(FileSystem& file_system, const Bytes& record) {
  const auto file = file_system.open_file(kCommitTimeFileName, OpenMode::CreateIfAbsent);
  RECKON_RETURN_IF_ERROR(file);
  std::string sectors(record.view());
  sectors.resize(round_up_to_sector(sectors.size()));
  return (*file)->write(0, sectors);
}

}  // namespace

void CommitTimeFile::load_samples(const Store& store) {
  if (clock_id_.empty()) return;
  Result<Contents> contents =
      salvage_file(file_system_, kCommitTimeFileName)
          .and_then([](Bytes record) {
            return take_checksummed_record(record, kCommitTimeFormatVersion, kCommitTimeFileName);
          })
          .and_then([](const Bytes& body) { return decode_stored<Contents>(body); });
  if (!contents || contents->store_id != store.get_store_id()) return;
  loaded_ = std::move(*contents);
  // A later process that saved nothing may have replaced the entries. The store's activation can
  // be the earlier one, because a crash may lose the record that starts a staged activation.
  std::erase_if(loaded_.pgs, [&](const PgSamples& saved) {
    return store.get_replica(saved.pg).activation > saved.activation;
  });
}

Duration CommitTimeFile::measure_time_since_save(const PgContext& context) const {
  if (loaded_.clock_id == clock_id_) {
    return std::max<Duration>(
        0s, context.scheduler.get_time().time_since_epoch() - loaded_.monotonic_time);
  }
  // This process requested the reading, so it is from after the save.
  const std::optional<ExpiryClockReading> reading = context.services.get_expiry_clock();
  if (!reading || !loaded_.expiry_time) return 0s;
  return std::max(0s, reading->get_age(*loaded_.expiry_time) - kExpiryClockMargin);
}

void CommitTimeFile::start_saving(PgContext& context) {
  if (clock_id_.empty()) return;
  const Duration time_since_save = measure_time_since_save(context);
  const MonotonicTime save_time = context.scheduler.get_time() - time_since_save;
  for (const PgSamples& saved : std::exchange(loaded_, {}).pgs) {
    CommitTimes& times = context.restored_commit_times[saved.pg];
    for (const auto& [committed, min_age] : saved.samples)
      times.record_watermark(committed, save_time - min_age);
    histories_[saved.pg] = {saved.activation, times};
  }
  tasks_.spawn(save_periodically(context));
}

bool CommitTimeFile::record_watermarks(const PgContext& context) {
  if (context.map) inherit_split_values(*context.map, histories_);
  std::map<PgId, PgHistory> previous_histories = std::exchange(histories_, {});
  bool has_changed = false;
  for (const PgId pg : context.store.list_pgs()) {
    const ReplicaState& state = context.store.get_replica(pg);
    auto previous = previous_histories.extract(pg);
    PgHistory& history =
        previous ? histories_.insert(std::move(previous)).position->second : histories_[pg];
    has_changed |= std::exchange(history.activation, state.activation) != state.activation;
    if (state.committed <= history.times.get_watermark_at(MonotonicTime::max())) continue;
    history.times.record_watermark(state.committed, context.scheduler.get_time());
    has_changed = true;
  }
  return has_changed;
}

CommitTimeFile::Contents CommitTimeFile::build_contents(const PgContext& context) const {
  const MonotonicTime time = context.scheduler.get_time();
  Contents contents{context.store.get_store_id(), clock_id_, time.time_since_epoch()};
  if (const auto reading = context.services.get_expiry_clock())
    contents.expiry_time = reading->get_upper_bound(time);
  for (const auto& [pg, history] : histories_) {
    std::vector<Sample>& samples =
        contents.pgs.emplace_back(PgSamples{pg, history.activation}).samples;
    const Duration idle_time =
        history.times.get_min_age(history.times.get_watermark_at(time), time);
    for (const Duration age : kSavedSampleAges) {
      const Sequence committed = history.times.get_watermark_at(time - idle_time - age);
      if (committed > (samples.empty() ? 0 : samples.back().committed)) {
        samples.push_back({committed, history.times.get_min_age(committed, time)});
      }
    }
  }
  return contents;
}

Task<void> CommitTimeFile::save_periodically(const PgContext& context) {
  bool needs_save = false;
  while (true) {
    co_await sleep_for(context.scheduler, kSaveInterval);
    needs_save |= record_watermarks(context);
    if (!needs_save) continue;
    const Bytes record = make_checksummed_record(kCommitTimeFormatVersion,
                                                 encode_stored(build_contents(context)).view());
    const Future<Result<void>> write = compute_in_background(
        context.scheduler,
        std::bind_front(write_commit_time_record, std::ref(file_system_), record));
    needs_save = !co_await write;
    if (needs_save) RECKON_COUNT_EVENT("node_commit_times_not_saved");
  }
}

}  // namespace reckon
