#include "disk/io_ring.h"

#include <system_error>

#include "common/assertion.h"

namespace reckon {
namespace {

bool is_final_error(int status) { return status < 0 && status != -EINTR && status != -EAGAIN; }

}  // namespace

Result<std::unique_ptr<IoRing>> IoRing::create_ring(PollingScheduler& scheduler, RingMode mode,
                                                    unsigned capacity) {
  io_uring ring{};
  if (const int status = io_uring_queue_init(capacity, &ring, 0); status < 0) {
    return make_error(
        ErrorCode::IoError,
        "io_uring_setup failed: {}; {} set disk.backend = \"threads\" in the configuration",
        std::generic_category().message(-status),
        status == -ENOMEM ? "raise `ulimit -l` to 40 KiB for each of this user's processes, or"
                          : "if io_uring is forbidden here,");
  }
  return std::make_unique<IoRing>(scheduler, mode, capacity, ring);
}

IoRing::IoRing(PollingScheduler& scheduler, RingMode mode, unsigned capacity, const io_uring& ring)
    : scheduler_(scheduler), mode_(mode), capacity_(capacity), ring_(ring) {
  scheduler_.watch_descriptor(ring_.ring_fd, [this] { handle_completions(); });
}

IoRing::~IoRing() {
  scheduler_.unwatch_descriptor(ring_.ring_fd);
  submitter_.wait_until_idle();
  for (io_uring_cqe* entry = nullptr; active_count_ > 0; take_completion()) {
    io_uring_wait_cqe(&ring_, &entry);
  }
  io_uring_queue_exit(&ring_);
}

void IoRing::start_operation(RingOperation operation) {
  if (backlog_.empty()) scheduler_.defer(guard_.bind([this] { submit_backlog(); }));
  backlog_.push_back(std::make_unique<RingOperation>(std::move(operation)));
}

void IoRing::submit_backlog() {
  std::vector<io_uring_sqe> entries;
  for (; !backlog_.empty() && active_count_ < capacity_; backlog_.pop_front(), ++active_count_) {
    entries.push_back(make_entry(backlog_.front().release()));
  }
  if (entries.empty()) return;
  if (mode_ == RingMode::KernelWorkers) return submit_entries(entries);
  submitter_.submit([this, entries = std::move(entries)] { submit_entries(entries); });
}

io_uring_sqe IoRing::make_entry(RingOperation* operation) const {
  io_uring_sqe entry{};
  const int number = operation->file->get_number();
  const uint64_t offset = operation->offset + operation->transferred_size;
  if (operation->on_read) {
    const std::string_view remainder = operation->buffer.view().substr(operation->transferred_size);
    io_uring_prep_read(&entry, number, const_cast<char*>(remainder.data()), remainder.size(),
                       offset);
  } else {
    operation->vectors = make_io_vectors(operation->parts, operation->transferred_size);
    io_uring_prep_writev2(&entry, number, operation->vectors.data(), operation->vectors.size(),
                          offset, RWF_DSYNC);
  }
  if (mode_ == RingMode::KernelWorkers) io_uring_sqe_set_flags(&entry, IOSQE_ASYNC);
  io_uring_sqe_set_data(&entry, operation);
  return entry;
}

void IoRing::submit_entries(const std::vector<io_uring_sqe>& entries) {
  for (const io_uring_sqe& entry : entries) *io_uring_get_sqe(&ring_) = entry;
  while (io_uring_sq_ready(&ring_) > 0) {
    const int status = io_uring_submit(&ring_);
    RECKON_ASSERT(!is_final_error(status), "io_uring_enter failed with errno {}", -status);
  }
}

std::optional<IoRing::Completion> IoRing::take_completion() {
  io_uring_cqe* entry = nullptr;
  if (io_uring_peek_cqe(&ring_, &entry) != 0) return std::nullopt;
  Completion completion{
      std::unique_ptr<RingOperation>(static_cast<RingOperation*>(io_uring_cqe_get_data(entry))),
      entry->res};
  io_uring_cqe_seen(&ring_, entry);
  --active_count_;
  return completion;
}

void IoRing::handle_completions() {
  while (auto completion = take_completion()) {
    continue_operation(*completion->operation, completion->status);
    release_operation(std::move(completion->operation));
  }
  submit_backlog();
}

void IoRing::continue_operation(RingOperation& operation, int status) {
  if (is_final_error(status)) {
    const std::string& path = operation.file->get_path();
    return operation.on_read ? operation.on_read(make_file_error(-status, "read", path))
                             : operation.on_written(make_file_error(-status, "write", path));
  }
  operation.transferred_size += std::max(status, 0);
  const bool is_end_of_file = operation.on_read && status == 0;
  size_t total_size = operation.buffer.size();
  for (const Bytes& part : operation.parts) total_size += part.size();
  if (operation.transferred_size < total_size && !is_end_of_file) {
    start_operation(std::move(operation));
  } else if (operation.on_read) {
    operation.on_read(operation.buffer.slice(0, operation.transferred_size));
  } else {
    operation.on_written({});
  }
}

// Closing a file can wait for the disk, above all if it frees the blocks of a removed one.
void IoRing::release_operation(std::unique_ptr<RingOperation> operation) {
  std::shared_ptr<DiskDescriptor> file = std::move(operation->file);
  // Its callback may hold another reference to the file.
  operation.reset();
  if (file.use_count() != 1) return;
  scheduler_.run_in_background([file = std::move(file)]() mutable { file.reset(); }, [] {});
}

}  // namespace reckon
