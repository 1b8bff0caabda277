#include "disk/large_read_queue.h"

namespace reckon {

void LargeReadQueue::start_read(Read read) {
  backlog_.push_back(std::move(read));
  start_next_read();
}

void LargeReadQueue::start_next_read() {
  if (backlog_.empty() || active_count_ == kMaxActiveCount) return;
  Read read = std::move(backlog_.front());
  backlog_.pop_front();
  ++active_count_;
  std::shared_ptr<char[]> memory = buffer_pool_.allocate_buffer(read.size);
  const std::string_view view(memory.get(), read.size);
  auto finish = guard_.bind([this, on_done = std::move(read.on_done)](Result<Bytes> data) mutable {
    --active_count_;
    start_next_read();
    on_done(std::move(data));
  });
  threads_.submit([&scheduler = scheduler_, read = std::move(read),
                   buffer = Bytes(std::move(memory), view), finish = std::move(finish)]() mutable {
    // This thread releases the file, because closing one can wait for the disk.
    Result<Bytes> data = std::exchange(read.file, nullptr)->fill_buffer(read.offset, buffer);
    if (data && read.inspect) read.inspect(*data);
    scheduler.post([data = std::move(data), finish = std::move(finish)]() mutable {
      finish(std::move(data));
    });
  });
}

}  // namespace reckon
