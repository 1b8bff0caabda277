#pragma once

#include <filesystem>

#include "disk/disk_descriptor.h"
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
// AlreadyExists if another process holds the lock. Code that changes its files by path must use the
// stable path of the result.
Result<std::shared_ptr<DiskDescriptor>> lock_directory(const std::filesystem::path& directory);

// `directory` is a result of lock_directory(). `scheduler` must outlive the file system, and the
// file system must outlive all calls to its files.
Result<std::unique_ptr<FileSystem>> open_posix_file_system(
    PollingScheduler& scheduler, std::shared_ptr<DiskDescriptor> directory,
    const PosixFileSystemOptions& options = {});
// As above, after lock_directory().
Result<std::unique_ptr<FileSystem>> open_posix_file_system(
    PollingScheduler& scheduler, const std::filesystem::path& directory,
    const PosixFileSystemOptions& options = {});

}  // namespace reckon
