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
  threads_.start_operation(
      [file = std::move(read.file), offset = read.offset, inspect = std::move(read.inspect),
       buffer = Bytes(std::move(memory), view)]() mutable {
        Result<Bytes> data = file->fill_buffer(offset, buffer);
        if (data && inspect) inspect(*data);
        return data;
      },
      [this, on_done = std::move(read.on_done)](Result<Bytes> data) mutable {
        --active_count_;
        start_next_read();
        on_done(std::move(data));
      });
}

}  // namespace reckon
