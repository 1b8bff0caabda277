#include <liburing.h>

#include <deque>
#include <system_error>

#include "disk/disk_queue.h"

namespace reckon {
namespace {

// The most operations in the kernel. Further ones wait in the backlog, which the callers' admission
// control bounds.
constexpr unsigned kRingSize = 256;
constexpr size_t kMaxQueueDepthForProbe = 8;
// A kernel worker thread copies or pins the pages of an operation of this size, not the loop.
constexpr size_t kMinLargeSize = 256 * kKiB;
// Enough to keep a disk busy. More would only lengthen the queue that small reads wait in.
constexpr size_t kMaxLargeReadCount = 4;
// A large read still probes the page cache after this long without one, which saves two handoffs.
constexpr Duration kMinLargeProbeInterval = 1ms;

// A read or write, which is resubmitted until all of `buffer` has been transferred.
struct Operation {
  std::shared_ptr<DiskDescriptor> file;
  uint64_t offset = 0;
  Bytes buffer;
  // Exactly one of the callbacks is set.
  Callback<Result<Bytes>> on_read;
  Callback<Result<void>> on_written;
  size_t transferred_size = 0;
};

class UringQueue final : public DiskQueue {
 public:
  UringQueue(PollingScheduler& scheduler, const io_uring& ring)
      : scheduler_(scheduler), ring_(ring) {
    scheduler_.watch_descriptor(ring_.ring_fd, [this] { handle_completions(); });
  }

  // Waits for the operations in the kernel, which use memory that this object owns.
  ~UringQueue() override {
    scheduler_.unwatch_descriptor(ring_.ring_fd);
    while (active_count_ > 0) {
      io_uring_submit_and_wait(&ring_, 1);
      take_completion();
    }
    io_uring_queue_exit(&ring_);
  }

  void start_read(std::shared_ptr<DiskDescriptor> file, uint64_t offset, size_t size,
                  Callback<Result<Bytes>> on_done) override {
    Read read{std::move(file), offset, size, std::move(on_done)};
    if (size >= kMinLargeSize) return start_large_read(std::move(read));
    // A probe that misses sends its own request to the device. While many reads miss, the ring
    // sends them in batches instead.
    if (active_count_ + backlog_.size() < kMaxQueueDepthForProbe && try_cached_read(read)) return;
    start_ring_read(std::move(read));
  }

  void start_durable_write(std::shared_ptr<DiskDescriptor> file, uint64_t offset, Bytes data,
                           Callback<Result<void>> on_done) override {
    start_operation({.file = std::move(file),
                     .offset = offset,
                     .buffer = std::move(data),
                     .on_written = std::move(on_done)});
    // The caller has already batched its writes.
    submit_backlog();
  }

 private:
  struct Completion {
    std::unique_ptr<Operation> operation;
    int status = 0;
  };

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
    start_ring_read(std::move(large_read_backlog_.front()));
    large_read_backlog_.pop_front();
  }

  void start_ring_read(Read read) {
    Bytes buffer = read.file->allocate_read_buffer(read.size);
    start_operation({.file = std::move(read.file),
                     .offset = read.offset,
                     .buffer = std::move(buffer),
                     .on_read = std::move(read.on_done)});
  }

  void start_operation(Operation operation) {
    if (backlog_.empty()) {
      scheduler_.defer(guard_.bind([this] {
        submit_backlog();
        // Cached reads complete during submission.
        handle_completions();
      }));
    }
    backlog_.push_back(std::make_unique<Operation>(std::move(operation)));
  }

  void submit_backlog() {
    for (; !backlog_.empty() && active_count_ < kRingSize; backlog_.pop_front()) {
      prepare_entry(backlog_.front().release());
    }
    while (io_uring_sq_ready(&ring_) > 0) {
      const int status = io_uring_submit(&ring_);
      if (status < 0 && status != -EINTR && status != -EAGAIN) {
        return scheduler_.stop_with_error(
            make_file_error(-status, "io_uring_enter", "the disk queue").value());
      }
    }
  }

  void prepare_entry(Operation* operation) {
    io_uring_sqe* const entry = io_uring_get_sqe(&ring_);
    const std::string_view remainder = operation->buffer.view().substr(operation->transferred_size);
    io_uring_prep_rw(operation->on_read ? IORING_OP_READ : IORING_OP_WRITE, entry,
                     operation->file->get_number(), remainder.data(), remainder.size(),
                     operation->offset + operation->transferred_size);
    if (operation->on_written) entry->rw_flags = RWF_DSYNC;
    // XFS would otherwise perform a buffered write, and wait for its flush, inside io_uring_enter.
    if (operation->on_written || operation->file->is_direct() ||
        remainder.size() >= kMinLargeSize) {
      io_uring_sqe_set_flags(entry, IOSQE_ASYNC);
    }
    io_uring_sqe_set_data(entry, operation);
    ++active_count_;
  }

  std::optional<Completion> take_completion() {
    io_uring_cqe* entry = nullptr;
    if (io_uring_peek_cqe(&ring_, &entry) != 0) return std::nullopt;
    Completion completion{
        std::unique_ptr<Operation>(static_cast<Operation*>(io_uring_cqe_get_data(entry))),
        entry->res};
    io_uring_cqe_seen(&ring_, entry);
    --active_count_;
    return completion;
  }

  void handle_completions() {
    while (const auto completion = take_completion()) {
      continue_operation(*completion->operation, completion->status);
      // The callback may hold another reference to the file.
      completion->operation->on_read = nullptr;
      release_file(std::move(completion->operation->file));
    }
    submit_backlog();
  }

  // Closing a file can wait for the disk, above all if it frees the blocks of a removed one.
  void release_file(std::shared_ptr<DiskDescriptor> file) {
    if (file.use_count() != 1) return;
    scheduler_.run_in_background([file = std::move(file)]() mutable { file.reset(); }, [] {});
  }

  void continue_operation(Operation& operation, int status) {
    if (status < 0 && status != -EINTR && status != -EAGAIN) {
      const std::string& path = operation.file->get_path();
      return operation.on_read ? operation.on_read(make_file_error(-status, "read", path))
                               : operation.on_written(make_file_error(-status, "write", path));
    }
    operation.transferred_size += std::max(status, 0);
    const bool is_end_of_file = operation.on_read && status == 0;
    if (operation.transferred_size < operation.buffer.size() && !is_end_of_file) {
      start_operation(std::move(operation));
    } else if (operation.on_read) {
      operation.on_read(operation.buffer.slice(0, operation.transferred_size));
    } else {
      operation.on_written({});
    }
  }

  PollingScheduler& scheduler_;
  io_uring ring_;
  unsigned active_count_ = 0;
  std::deque<std::unique_ptr<Operation>> backlog_;
  // The large reads in `backlog_` or in the kernel, and those that wait for them.
  size_t large_read_count_ = 0;
  std::deque<Read> large_read_backlog_;
  MonotonicTime next_large_probe_time_;
  LifetimeGuard guard_;
};

}  // namespace

Result<std::unique_ptr<DiskQueue>> create_uring_queue(PollingScheduler& scheduler) {
  io_uring ring{};
  if (const int status = io_uring_queue_init(kRingSize, &ring, 0); status < 0) {
    return make_error(
        ErrorCode::IoError,
        "io_uring_setup failed: {}; {} set disk.backend = \"threads\" in the configuration",
        std::generic_category().message(-status),
        status == -ENOMEM ? "raise `ulimit -l` to 32 KiB for each of this user's processes, or"
                          : "if io_uring is forbidden here,");
  }
  return std::make_unique<UringQueue>(scheduler, ring);
}

}  // namespace reckon
