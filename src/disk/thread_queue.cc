#include <sys/uio.h>

#include "disk/disk_queue.h"
#include "runtime/background.h"

namespace reckon {
namespace {

// The background thread releases the file, because closing one can wait for the disk.
class ThreadQueue final : public DiskQueue {
 public:
  explicit ThreadQueue(Scheduler& scheduler) : scheduler_(scheduler) {}

  void start_read(std::shared_ptr<DiskDescriptor> file, uint64_t offset, size_t size,
                  Callback<Result<Bytes>> on_done) override {
    if (auto data = file->read_cached_range(offset, size)) return on_done(std::move(*data));
    compute_in_background(
        scheduler_,
        [file = std::move(file), offset, size]() mutable {
          return std::exchange(file, nullptr)->read_range(offset, size);
        },
        std::move(on_done));
  }

  void start_durable_write(std::shared_ptr<DiskDescriptor> file, uint64_t offset,
                           std::vector<Bytes> parts, Callback<Result<void>> on_done) override {
    compute_in_background(
        scheduler_,
        [file = std::move(file), offset, parts = std::move(parts)]() mutable {
          return std::exchange(file, nullptr)->write_parts(offset, parts, RWF_DSYNC);
        },
        std::move(on_done));
  }

 private:
  Scheduler& scheduler_;
};

}  // namespace

std::unique_ptr<DiskQueue> create_thread_queue(Scheduler& scheduler) {
  return std::make_unique<ThreadQueue>(scheduler);
}

}  // namespace reckon
