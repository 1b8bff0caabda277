#include "store/index/rocksdb_checkpoint_file.h"

#include <rocksdb/sst_file_reader.h>
#include <rocksdb/sst_file_writer.h>
#include <xxhash.h>

namespace reckon {
namespace {

constexpr uint64_t kSampleInterval = 64;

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

// Summarizes the rows of a table file. An iterator hides erased keys, so those are only counted.
struct RowDigest {
  uint64_t hash = 0;
  uint64_t erased_count = 0;

  void add_row(std::string_view key, std::string_view value) {
    if (value.empty()) {
      ++erased_count;
      return;
    }
    hash = XXH3_64bits_withSeed(key.data(), key.size(), hash);
    hash = XXH3_64bits_withSeed(value.data(), value.size(), hash);
  }

  friend bool operator==(const RowDigest&, const RowDigest&) = default;
};

rocksdb::Status compare_file(const rocksdb::Options& options, const std::string& path,
                             const RowDigest& expected) {
  rocksdb::SstFileReader reader(options);
  if (rocksdb::Status opened = reader.Open(path); !opened.ok()) return opened;
  RowDigest actual{.erased_count = reader.GetTableProperties()->num_deletions};
  const std::unique_ptr<rocksdb::Iterator> row(reader.NewIterator(make_uncached_read_options()));
  for (row->SeekToFirst(); row->Valid(); row->Next()) {
    actual.add_row(row->key().ToStringView(), row->value().ToStringView());
  }
  if (!row->status().ok() || actual == expected) return row->status();
  return rocksdb::Status::Corruption(path, "the rows differ from those that were written");
}

}  // namespace

rocksdb::Status CheckpointFile::write_rows(const rocksdb::Options& options, IndexCursor& rows) {
  // After a crash, `path_` may be a hard link to a file that the database uses.
  rocksdb::Status status = remove_file();
  rocksdb::SstFileWriter writer(rocksdb::EnvOptions(options), options, /*column_family=*/nullptr,
                                /*invalidate_page_cache=*/false);
  if (status.ok()) status = writer.Open(path_);
  RowDigest digest;
  sampled_rows_.clear();
  rows.seek_key("");
  for (uint64_t index = 0; status.ok() && rows.has_row(); rows.advance_key(), ++index) {
    const std::string_view key = rows.get_key();
    const std::string_view value = rows.get_value();
    status = value.empty() ? writer.Delete(key) : writer.Put(key, value);
    digest.add_row(key, value);
    if (index % kSampleInterval == 0) sampled_rows_.emplace_back(key, value);
  }
  rocksdb::ExternalSstFileInfo written;
  if (status.ok()) status = writer.Finish(&written);
  if (status.ok()) status = load_contents(written.file_size);
  return status.ok() ? compare_file(options, path_, digest) : status;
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

rocksdb::Status CheckpointFile::verify_ingested_rows(rocksdb::DB& database) {
  for (const IndexRow& row : std::exchange(sampled_rows_, {})) {
    std::string value;
    rocksdb::Status status = database.Get(make_uncached_read_options(), row.get_key(), &value);
    if (!status.ok() && !status.IsNotFound()) return status;
    if (value != row.get_value()) {
      return rocksdb::Status::Corruption("an older row hides the ingested one of key",
                                         rocksdb::Slice(row.get_key()).ToString(/*hex=*/true));
    }
  }
  return rocksdb::Status::OK();
}

}  // namespace reckon
