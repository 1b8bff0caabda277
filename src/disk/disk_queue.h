#pragma once

#include "disk/disk_descriptor.h"
#include "runtime/descriptor_poller.h"

namespace reckon {

// Performs disk I/O without blocking the loop. See File::read_async() and
// File::write_durably_async().
class DiskQueue {
 public:
  virtual ~DiskQueue() = default;

  virtual void start_read(std::shared_ptr<DiskDescriptor> file, uint64_t offset, size_t size,
                          Callback<Result<Bytes>> on_done) = 0;
  virtual void start_durable_write(std::shared_ptr<DiskDescriptor> file, uint64_t offset,
                                   std::vector<Bytes> parts, Callback<Result<void>> on_done) = 0;
};

Result<std::unique_ptr<DiskQueue>> create_uring_queue(PollingScheduler& scheduler);
std::unique_ptr<DiskQueue> create_thread_queue(Scheduler& scheduler);

}  // namespace reckon
