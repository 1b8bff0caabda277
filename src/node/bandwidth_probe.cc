#include "node/bandwidth_probe.h"

#include <algorithm>

#include "protocol/latency_limit.h"
#include "runtime/background.h"

namespace reckon {
namespace {

constexpr const char* kBandwidthTestFileName = "reckon-bandwidth-test";
// A shorter sample could be a burst that the disk's limit permits.
constexpr Duration kMinRateSampleDuration = 200ms;
// A quarter of the write latency that keeps a node down.
constexpr Duration kBandwidthTestDuration = kMinSlowLatency / 8;
constexpr uint64_t kMaxBandwidthTestBytes = kMiB;
// All disks of the cluster may have lost their bandwidth, so the node must get another trial within
// the longest hold-down. Its rate is then measured anew.
constexpr Duration kMaxBandwidthTestPeriod = 45s;

Result<std::shared_ptr<File>> create_unnamed_file(FileSystem& file_system) {
  auto file = file_system.open_file(kBandwidthTestFileName, OpenMode::CreateIfAbsent);
  RECKON_RETURN_IF_ERROR(file);
  RECKON_RETURN_IF_ERROR(file_system.remove_file(kBandwidthTestFileName));
  return file;
}

}  // namespace

BandwidthProbe::BandwidthProbe(Scheduler& scheduler, FileSystem& file_system, const Store& store)
    : scheduler_(scheduler),
      file_system_(file_system),
      store_(store),
      sample_time_(scheduler.get_time()),
      sampled_log_bytes_(store.get_statistics().log_written_bytes) {}

void BandwidthProbe::sample_log_rate() {
  const Duration duration = scheduler_.get_time() - sample_time_;
  // The statistics include a write from its start.
  if (duration < kMinRateSampleDuration || store_.get_write_delay() > 0s) return;
  sample_time_ += duration;
  const uint64_t log_bytes = store_.get_statistics().log_written_bytes;
  const uint64_t written_bytes = log_bytes - std::exchange(sampled_log_bytes_, log_bytes);
  const uint64_t size_bytes =
      written_bytes / static_cast<uint64_t>(duration / kBandwidthTestDuration);
  test_size_bytes_ =
      std::clamp(round_down_to_sector(size_bytes), test_size_bytes_, kMaxBandwidthTestBytes);
}

Task<void> BandwidthProbe::write_test_data() {
  first_write_time_ = first_write_time_.value_or(scheduler_.get_time());
  if (scheduler_.get_time() - *first_write_time_ >= kMaxBandwidthTestPeriod) test_size_bytes_ = 0;
  if (test_size_bytes_ == 0 || store_.get_usage().is_full) co_return release_file();
  if (!file_) {
    const Future<Result<std::shared_ptr<File>>> creation = compute_in_background(
        scheduler_, [&file_system = file_system_] { return create_unnamed_file(file_system); });
    file_ = (co_await creation).value_or(nullptr);
    if (!file_) co_return;
  }
  write_start_time_ = scheduler_.get_time();
  const Future<Result<void>> write;
  file_->write_durably_async(0, Bytes::from_string(std::string(test_size_bytes_, 'x')),
                             write.get_callback());
  if (!co_await write) co_return release_file();
  last_write_latency_ = scheduler_.get_time() - *std::exchange(write_start_time_, std::nullopt);
}

void BandwidthProbe::stop_writes() {
  first_write_time_.reset();
  release_file();
}

void BandwidthProbe::release_file() {
  write_start_time_.reset();
  last_write_latency_ = {};
  // Closing the file frees its blocks, which may block.
  if (file_)
    scheduler_.run_in_background([file = std::move(file_)]() mutable { file.reset(); }, [] {});
}

Duration BandwidthProbe::get_write_latency() const {
  return std::max(last_write_latency_,
                  write_start_time_ ? scheduler_.get_time() - *write_start_time_ : 0s);
}

}  // namespace reckon
