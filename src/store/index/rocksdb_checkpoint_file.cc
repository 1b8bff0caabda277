#include "store/index/rocksdb_checkpoint_file.h"

#include <rocksdb/sst_file_reader.h>
#include <rocksdb/sst_file_writer.h>

namespace reckon {
namespace {

constexpr uint64_t kVerifiedRowInterval = 64;

class MemoryFile final : public rocksdb::FSRandomAccessFile {
 public:
  explicit MemoryFile(std::shared_ptr<const std::string> contents)
      : contents_(std::move(contents)) {}

  rocksdb::IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& /*options*/,
                         rocksdb::Slice* result, char* buffer,
                         rocksdb::IODebugContext* /*context*/) const override {
    *result = {buffer, contents_->copy(buffer, size, std::min(offset, contents_->size()))};
    return rocksdb::IOStatus::OK();
  }

 private:
  std::shared_ptr<const std::string> contents_;
};

rocksdb::ReadOptions make_uncached_read_options() {
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  return options;
}

// An iterator hides erased keys, so those are compared by their count.
rocksdb::Status compare_file(const rocksdb::Options& options, const std::string& path,
                             IndexCursor& rows) {
  rocksdb::SstFileReader reader(options);
  if (rocksdb::Status opened = reader.Open(path); !opened.ok()) return opened;
  const std::unique_ptr<rocksdb::Iterator> stored(reader.NewIterator(make_uncached_read_options()));
  stored->SeekToFirst();
  uint64_t erased_count = 0;
  for (rows.seek_key(""); rows.has_row(); rows.advance_key()) {
    if (rows.get_value().empty()) {
      ++erased_count;
    } else if (stored->Valid() && stored->key() == rows.get_key() &&
               stored->value() == rows.get_value()) {
      stored->Next();
    } else {
      break;
    }
  }
  if (!stored->status().ok()) return stored->status();
  if (rows.has_row() || stored->Valid() ||
      reader.GetTableProperties()->num_deletions != erased_count) {
    return rocksdb::Status::Corruption(path, "the rows differ from those that were written");
  }
  return rocksdb::Status::OK();
}

}  // namespace

rocksdb::Status CheckpointFile::write_rows(const rocksdb::Options& options, IndexCursor& rows) {
  // After a crash, `path_` may be a hard link to a file that the database uses.
  rocksdb::Status status = remove_file();
  rocksdb::SstFileWriter writer({}, options, /*column_family=*/nullptr,
                                /*invalidate_page_cache=*/false);
  if (status.ok()) status = writer.Open(path_);
  for (rows.seek_key(""); status.ok() && rows.has_row(); rows.advance_key()) {
    status = rows.get_value().empty() ? writer.Delete(rows.get_key())
                                      : writer.Put(rows.get_key(), rows.get_value());
  }
  rocksdb::ExternalSstFileInfo written;
  if (status.ok()) status = writer.Finish(&written);
  if (status.ok()) status = load_contents(written.file_size);
  return status.ok() ? compare_file(options, path_, rows) : status;
}

rocksdb::Status CheckpointFile::load_contents(uint64_t size_bytes) {
  std::unique_ptr<rocksdb::FSRandomAccessFile> file;
  rocksdb::Status status = target()->NewRandomAccessFile(path_, {}, &file, nullptr);
  std::string contents(size_bytes, '\0');
  rocksdb::Slice read_bytes;
  if (status.ok()) status = file->Read(0, size_bytes, {}, &read_bytes, contents.data(), nullptr);
  contents.resize(read_bytes.size());
  contents_ = std::make_shared<std::string>(std::move(contents));
  return status;
}

rocksdb::Status CheckpointFile::remove_file() {
  contents_.reset();
  const rocksdb::Status status = target()->DeleteFile(path_, {}, nullptr);
  return status.IsPathNotFound() ? rocksdb::Status::OK() : status;
}

rocksdb::IOStatus CheckpointFile::NewRandomAccessFile(
    const std::string& path, const rocksdb::FileOptions& options,
    std::unique_ptr<rocksdb::FSRandomAccessFile>* file, rocksdb::IODebugContext* context) {
  if (path != path_) return target()->NewRandomAccessFile(path, options, file, context);
  *file = std::make_unique<MemoryFile>(contents_);
  return rocksdb::IOStatus::OK();
}

rocksdb::Status verify_ingested_rows(rocksdb::DB& database, IndexCursor& rows) {
  uint64_t row_index = 0;
  for (rows.seek_key(""); rows.has_row(); rows.advance_key()) {
    if (row_index++ % kVerifiedRowInterval != 0) continue;
    std::string value;
    rocksdb::Status status = database.Get(make_uncached_read_options(), rows.get_key(), &value);
    if (!status.ok() && !status.IsNotFound()) return status;
    if (value != rows.get_value()) {
      return rocksdb::Status::Corruption("an older row hides the ingested one of key",
                                         rocksdb::Slice(rows.get_key()).ToString(/*hex=*/true));
    }
  }
  return rocksdb::Status::OK();
}

}  // namespace reckon
