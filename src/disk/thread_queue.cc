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

 private:
  Scheduler& scheduler_;
};

}  // namespace

std::unique_ptr<DiskQueue> create_thread_queue(Scheduler& scheduler) {
  return std::make_unique<ThreadQueue>(scheduler);
}

}  // namespace reckon
