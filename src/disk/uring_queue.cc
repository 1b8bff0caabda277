#include "disk/disk_queue.h"
#include "disk/disk_threads.h"
#include "disk/io_ring.h"

namespace reckon {
namespace {

constexpr unsigned kRingCapacity = 256;

class UringQueue final : public DiskQueue {
 public:
  UringQueue(PollingScheduler& scheduler, std::unique_ptr<IoRing> ring)
      : scheduler_(scheduler), ring_(std::move(ring)) {}

  void start_read(std::shared_ptr<DiskDescriptor> file, uint64_t offset, size_t size,
                  Callback<Result<Bytes>> on_done) override {
    if (auto data = file->read_cached_range(offset, size)) return on_done(std::move(*data));
    // A busy ring shares its wakeups among many reads.
    if (ring_->is_idle() && scheduler_.can_run_job()) {
      return scheduler_.run_job(build_disk_job(
          scheduler_,
          [file = std::move(file), offset, size] { return file->read_range(offset, size); },
          guard_.bind(std::move(on_done))));
    }
    Bytes buffer = file->allocate_read_buffer(size);
    ring_->start_read({std::move(file), offset, std::move(buffer), std::move(on_done)});
  }

 private:
  PollingScheduler& scheduler_;
  std::unique_ptr<IoRing> ring_;
  LifetimeGuard guard_;
};

}  // namespace

Result<std::unique_ptr<DiskQueue>> create_uring_queue(PollingScheduler& scheduler) {
  auto ring = IoRing::create_ring(scheduler, kRingCapacity);
  RECKON_RETURN_IF_ERROR(ring);
  return std::make_unique<UringQueue>(scheduler, std::move(*ring));
}

}  // namespace reckon
