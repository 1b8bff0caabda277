#include <deque>

#include "disk/disk_queue.h"
#include "disk/io_ring.h"
#include "disk/read_buffer_pool.h"

namespace reckon {
namespace {

constexpr unsigned kSmallReadRingCapacity = 256;
constexpr unsigned kWorkerRingCapacity = 64;
// Enough to keep a disk busy. More would only lengthen the queue that small reads wait in.
constexpr size_t kMaxLargeReadCount = 4;
// A large read still probes the page cache after this long without one, which saves two handoffs.
constexpr Duration kMinLargeProbeInterval = 1ms;

class UringQueue final : public DiskQueue {
 public:
  UringQueue(Scheduler& scheduler, std::unique_ptr<IoRing> small_read_ring,
             std::unique_ptr<IoRing> worker_ring)
      : scheduler_(scheduler),
        small_read_ring_(std::move(small_read_ring)),
        worker_ring_(std::move(worker_ring)) {}

  void start_read(std::shared_ptr<DiskDescriptor> file, uint64_t offset, size_t size,
                  Callback<Result<Bytes>> on_done) override {
    Read read{std::move(file), offset, size, std::move(on_done)};
    // A kernel worker copies the pages of a large read, so that it delays no small read.
    if (size >= kMinLargeReadSize) return start_large_read(std::move(read));
    if (!try_cached_read(read)) start_ring_read(*small_read_ring_, std::move(read));
  }

  void start_durable_write(std::shared_ptr<DiskDescriptor> file, uint64_t offset, Bytes data,
                           Callback<Result<void>> on_done) override {
    worker_ring_->start_operation({.file = std::move(file),
                                   .offset = offset,
                                   .buffer = std::move(data),
                                   .on_written = std::move(on_done)});
    // The caller has already batched its writes.
    worker_ring_->submit_backlog();
  }

 private:
  struct Read {
    std::shared_ptr<DiskDescriptor> file;
    uint64_t offset = 0;
    size_t size = 0;
    Callback<Result<Bytes>> on_done;
  };

  // Completes `read` and returns true if its whole range is in the page cache.
  static bool try_cached_read(Read& read) {
    auto data = read.file->read_cached_range(read.offset, read.size);
    if (!data) return false;
    read.on_done(std::move(*data));
    return true;
  }

  void start_large_read(Read read) {
    const MonotonicTime time = scheduler_.get_time();
    if (time >= std::exchange(next_large_probe_time_, time + kMinLargeProbeInterval) &&
        large_read_count_ == 0 && try_cached_read(read)) {
      return;
    }
    read.on_done = [this, on_done = std::move(read.on_done)](Result<Bytes> data) mutable {
      --large_read_count_;
      start_next_large_read();
      on_done(std::move(data));
    };
    large_read_backlog_.push_back(std::move(read));
    start_next_large_read();
  }

  void start_next_large_read() {
    if (large_read_backlog_.empty() || large_read_count_ == kMaxLargeReadCount) return;
    ++large_read_count_;
    start_ring_read(*worker_ring_, std::move(large_read_backlog_.front()));
    large_read_backlog_.pop_front();
  }

  Bytes allocate_buffer(const Read& read) {
    if (read.file->is_direct() && read.size >= kMinLargeReadSize) {
      if (auto buffer = buffer_pool_.try_allocate_buffer(read.size)) return std::move(*buffer);
    }
    return read.file->allocate_read_buffer(read.size);
  }

  void start_ring_read(IoRing& ring, Read read) {
    Bytes buffer = allocate_buffer(read);
    ring.start_operation({.file = std::move(read.file),
                          .offset = read.offset,
                          .buffer = std::move(buffer),
                          .on_read = std::move(read.on_done)});
  }

  Scheduler& scheduler_;
  ReadBufferPool buffer_pool_{scheduler_};
  std::unique_ptr<IoRing> small_read_ring_;
  // For writes and large reads.
  std::unique_ptr<IoRing> worker_ring_;
  // The large reads in `worker_ring_`, and those that wait for them.
  size_t large_read_count_ = 0;
  std::deque<Read> large_read_backlog_;
  MonotonicTime next_large_probe_time_;
};

}  // namespace

Result<std::unique_ptr<DiskQueue>> create_uring_queue(PollingScheduler& scheduler) {
  auto small_read_ring =
      IoRing::create_ring(scheduler, RingMode::SubmitterThread, kSmallReadRingCapacity);
  RECKON_RETURN_IF_ERROR(small_read_ring);
  auto worker_ring = IoRing::create_ring(scheduler, RingMode::KernelWorkers, kWorkerRingCapacity);
  RECKON_RETURN_IF_ERROR(worker_ring);
  return std::make_unique<UringQueue>(scheduler, std::move(*small_read_ring),
                                      std::move(*worker_ring));
}

}  // namespace reckon
