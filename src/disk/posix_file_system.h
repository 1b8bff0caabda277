#pragma once

#include <filesystem>

#include "runtime/descriptor_poller.h"
#include "runtime/file_system.h"

namespace reckon {

enum class DiskBackend : uint8_t {
  IoUring,
  // Blocking calls on the scheduler's background threads. Not the default, because the thread count
  // limits the queue depth of reads. Select it where a seccomp policy forbids io_uring. See
  // journal/disk-io.md.
  Threads,
};

struct PosixFileSystemOptions {
  DiskBackend backend = DiskBackend::IoUring;
};

// Opens `directory`, creating it for its owner alone if it is absent, and locks it. Returns
// AlreadyExists if another process holds the lock. `scheduler` must outlive the file system, and
// the file system must outlive all calls to its files.
Result<std::unique_ptr<FileSystem>> open_posix_file_system(
    PollingScheduler& scheduler, const std::filesystem::path& directory,
    const PosixFileSystemOptions& options = {});

}  // namespace reckon
