#pragma once

#include <atomic>

#include "disk/posix_file_system.h"
#include "net/event_loop.h"
#include "unit/store/store_harness.h"
#include "unit/temporary_directory.h"

namespace reckon {

// A store on real files, with the production event loop.
class DiskStoreHarness final : public StoreHarness {
 public:
  explicit DiskStoreHarness(DiskBackend backend) : backend_(backend) {
    options.index_kind = IndexKind::RocksDb;
    options.directory = directory_.get_path();
  }

  void close_store() { process_.reset(); }

  Result<void> restart_store() override {
    process_.emplace();
    loop_status = {};
    auto file_system = open_posix_file_system(process_->loop, options.directory, {backend_});
    RECKON_RETURN_IF_ERROR(file_system);
    process_->file_system =
        std::make_unique<SpaceOverride>(std::move(*file_system), available_bytes);
    RECKON_RETURN_IF_ERROR(initialize_if_empty(*process_->file_system));
    auto store = open_store(process_->loop, *process_->file_system, options);
    RECKON_RETURN_IF_ERROR(store);
    process_->store = std::move(*store);
    store_ = process_->store.get();
    return {};
  }

  bool run_until(const std::function<bool()>& predicate, Duration timeout) override {
    EventLoop& loop = process_->loop;
    const MonotonicTime deadline = loop.get_time() + timeout;
    // One run, because the end of each waits for the background threads, which would hide races.
    bool is_satisfied = predicate();
    if (is_satisfied) return true;
    Timer timer(loop);
    const std::function<void()> poll_predicate = [&] {
      is_satisfied = predicate();
      if (is_satisfied || loop.get_time() > deadline) return loop.stop();
      timer.start(poll_interval, poll_predicate);
    };
    timer.start(0us, poll_predicate);
    loop_status = loop.run();
    return is_satisfied && loop_status;
  }

  Result<void> loop_status;
  Duration poll_interval = 20us;
  // Limits the free space that the store sees. Its writes still succeed.
  std::atomic<uint64_t> available_bytes = UINT64_MAX;

 private:
  class SpaceOverride final : public FileSystem {
   public:
    SpaceOverride(std::unique_ptr<FileSystem> base, const std::atomic<uint64_t>& available_bytes)
        : base_(std::move(base)), available_bytes_(available_bytes) {}

    Result<std::shared_ptr<File>> open_file(const std::string& name, OpenMode mode) override {
      return base_->open_file(name, mode);
    }
    Result<std::vector<std::string>> list_files() override { return base_->list_files(); }
    Result<void> rename_file(const std::string& old_name, const std::string& new_name) override {
      return base_->rename_file(old_name, new_name);
    }
    Result<void> remove_file(const std::string& name) override { return base_->remove_file(name); }
    Result<void> sync_directory() override { return base_->sync_directory(); }
    Result<DiskSpace> get_space() override {
      Result<DiskSpace> space = base_->get_space();
      if (space) space->available_bytes = std::min(space->available_bytes, available_bytes_.load());
      return space;
    }

   private:
    std::unique_ptr<FileSystem> base_;
    const std::atomic<uint64_t>& available_bytes_;
  };

  struct Process {
    EventLoop loop;
    std::unique_ptr<FileSystem> file_system;
    std::unique_ptr<Store> store;
  };

  DiskBackend backend_;
  TemporaryDirectory directory_;
  std::optional<Process> process_;
};

}  // namespace reckon
