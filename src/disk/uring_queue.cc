#include "disk/disk_queue.h"
#include "disk/io_ring.h"

namespace reckon {
namespace {

constexpr unsigned kReadRingCapacity = 256;
constexpr unsigned kWriteRingCapacity = 64;

class UringQueue final : public DiskQueue {
 public:
  UringQueue(std::unique_ptr<IoRing> read_ring, std::unique_ptr<IoRing> write_ring)
      : read_ring_(std::move(read_ring)), write_ring_(std::move(write_ring)) {}

  void start_read(std::shared_ptr<DiskDescriptor> file, uint64_t offset, size_t size,
                  Callback<Result<Bytes>> on_done) override {
    if (auto data = file->read_cached_range(offset, size)) return on_done(std::move(*data));
    Bytes buffer = file->allocate_read_buffer(size);
    read_ring_->start_operation({.file = std::move(file),
                                 .offset = offset,
                                 .buffer = std::move(buffer),
                                 .on_read = std::move(on_done)});
  }

  void start_durable_write(std::shared_ptr<DiskDescriptor> file, uint64_t offset,
                           std::vector<Bytes> parts, Callback<Result<void>> on_done) override {
    write_ring_->start_operation({.file = std::move(file),
                                  .offset = offset,
                                  .parts = std::move(parts),
                                  .on_written = std::move(on_done)});
    // The caller has already batched its writes.
    write_ring_->submit_backlog();
  }

 private:
  std::unique_ptr<IoRing> read_ring_;
  std::unique_ptr<IoRing> write_ring_;
};

}  // namespace

Result<std::unique_ptr<DiskQueue>> create_uring_queue(PollingScheduler& scheduler) {
  auto read_ring = IoRing::create_ring(scheduler, RingMode::SubmitterThread, kReadRingCapacity);
  RECKON_RETURN_IF_ERROR(read_ring);
  auto write_ring = IoRing::create_ring(scheduler, RingMode::KernelWorkers, kWriteRingCapacity);
  RECKON_RETURN_IF_ERROR(write_ring);
  return std::make_unique<UringQueue>(std::move(*read_ring), std::move(*write_ring));
}

}  // namespace reckon
