#include "simulation/runtime/simulated_file_system.h"

#include "common/result.h"
#include "simulation/runtime/simulated_process.h"

namespace reckon {

class SimulatedFileSystem::OpenFile final : public File,
                                            public std::enable_shared_from_this<OpenFile> {
 public:
  OpenFile(const SimulatedFileSystem& file_system, std::shared_ptr<SimulatedInode> inode)
      : process_(file_system.process_),
        disk_(file_system.disk_),
        random_(file_system.random_),
        inode_(std::move(inode)) {}

  Result<uint64_t> get_size() override { return inode_->get_contents().size(); }

  Result<Bytes> read(uint64_t offset, size_t size) override {
    return read_range(offset, size, /*bypasses_cache=*/false);
  }

  Result<void> write(uint64_t offset, std::string_view data) override {
    RECKON_RETURN_IF_ERROR(begin_change(offset + data.size()));
    if (inode_->write(offset, data)) return {};
    return make_error(ErrorCode::IoError, "partial write of an unreadable sector");
  }

  Result<void> resize(uint64_t size) override {
    RECKON_RETURN_IF_ERROR(begin_change(size));
    inode_->resize(size);
    return {};
  }

  Result<void> sync() override {
    disk_.record_blocking_sync(File::kSectorSize);
    return sync_range(0, inode_->get_contents().size());
  }

  Result<void> evict_cached_pages() override {
    inode_->evict_clean_sectors();
    return {};
  }

  void read_async(uint64_t offset, size_t size, Callback<Result<Bytes>> on_done) override {
    if (process_.is_running() && random_.draw_bool(disk_.get_options().cached_read_probability)) {
      return on_done(read(offset, size));
    }
    process_.start_timer(disk_.draw_latency(), [file = shared_from_this(), offset, size,
                                                on_done = std::move(on_done)]() mutable {
      on_done(file->read(offset, size));
    });
  }

  void read_uncached_async(uint64_t offset, size_t size, Callback<Result<Bytes>> on_done) override {
    process_.start_timer(disk_.draw_latency(), [file = shared_from_this(), offset, size,
                                                on_done = std::move(on_done)]() mutable {
      on_done(file->read_range(offset, size, /*bypasses_cache=*/true));
    });
  }

  // Like a write with O_DSYNC, this makes no other write to the file durable.
  void write_durably_async(uint64_t offset, Bytes data, Callback<Result<void>> on_done) override {
    const auto& enqueue_sync = disk_.get_options().enqueue_sync;
    const std::optional<uint64_t> rate = disk_.get_options().write_bytes_per_second;
    const auto& enqueue_transfer = disk_.get_options().enqueue_transfer;
    if (!enqueue_sync && !enqueue_transfer && !rate) {
      return start_durable_write(offset, data, std::move(on_done));
    }
    Duration delay = enqueue_sync ? enqueue_sync() : 0s;
    if (enqueue_transfer) delay += enqueue_transfer(data.size());
    if (rate) delay += Duration(1s) * data.size() / *rate;
    process_.start_timer(delay, [file = shared_from_this(), offset, data = std::move(data),
                                 on_done = std::move(on_done)]() mutable {
      file->start_durable_write(offset, data, std::move(on_done));
    });
  }

 private:
  void start_durable_write(uint64_t offset, const Bytes& data, Callback<Result<void>> on_done) {
    const auto result = std::make_shared<Result<void>>();
    const auto file = shared_from_this();
    process_.run_in_background(
        [file, result, offset, data] { *result = file->write(offset, data.view()); },
        [file, result, offset, size = data.size(), on_done = std::move(on_done)]() mutable {
          on_done(*result ? file->sync_range(offset, size) : *result);
        });
  }

  Result<void> check_online() {
    if (!disk_.get_options().is_offline) return {};
    return make_error(ErrorCode::IoError, "injected disk outage");
  }

  Result<Bytes> read_range(uint64_t offset, size_t size, bool bypasses_cache) {
    RECKON_RETURN_IF_ERROR(check_online());
    std::optional<std::string> data = inode_->read(offset, size, bypasses_cache);
    if (!data) return make_error(ErrorCode::IoError, "injected read error");
    return Bytes::from_string(std::move(*data));
  }

  Result<void> begin_change(uint64_t end_offset) {
    RECKON_RETURN_IF_ERROR(process_.begin_disk_operation());
    RECKON_RETURN_IF_ERROR(check_online());
    const uint64_t size = inode_->get_contents().size();
    if (end_offset > size && end_offset - size > disk_.get_space().available_bytes) {
      return make_error(ErrorCode::NoSpace, "no space to extend a file to {} bytes", end_offset);
    }
    return {};
  }

  Result<void> sync_range(uint64_t offset, uint64_t size) {
    RECKON_RETURN_IF_ERROR(process_.begin_disk_operation());
    if (random_.draw_bool(disk_.get_options().sync_failure_probability)) {
      inode_->fail_sync(offset, size, random_, disk_.draw_loss_probability());
      return make_error(ErrorCode::IoError, "injected sync failure");
    }
    inode_->sync_range(offset, size);
    return {};
  }

  SimulatedProcess& process_;
  SimulatedDisk& disk_;
  SeededRandom& random_;
  std::shared_ptr<SimulatedInode> inode_;
};

Result<std::shared_ptr<File>> SimulatedFileSystem::open_file(const std::string& name,
                                                             OpenMode mode) {
  std::shared_ptr<SimulatedInode> inode = disk_.find_file(name);
  if (!inode) {
    if (mode == OpenMode::Existing) return make_error(ErrorCode::NotFound, "no file {}", name);
    RECKON_RETURN_IF_ERROR(process_.begin_disk_operation());
    inode = std::make_shared<SimulatedInode>();
    disk_.change_directory("", name, inode);
  }
  return std::make_shared<OpenFile>(*this, std::move(inode));
}

Result<void> SimulatedFileSystem::rename_file(const std::string& old_name,
                                              const std::string& new_name) {
  RECKON_RETURN_IF_ERROR(process_.begin_disk_operation());
  std::shared_ptr<SimulatedInode> inode = disk_.find_file(old_name);
  if (!inode) return make_error(ErrorCode::NotFound, "no file {}", old_name);
  disk_.change_directory(old_name, new_name, std::move(inode));
  return {};
}

Result<void> SimulatedFileSystem::sync_directory() {
  RECKON_RETURN_IF_ERROR(process_.begin_disk_operation());
  disk_.record_blocking_sync(File::kSectorSize);
  disk_.sync_directory();
  return {};
}

}  // namespace reckon
