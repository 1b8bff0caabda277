#include "store/index/rocksdb_block_checksums.h"

#include <rocksdb/sst_file_reader.h>
#include <rocksdb/table.h>

#include <algorithm>
#include <array>
#include <boost/endian/buffers.hpp>
#include <vector>

#include "common/assertion.h"

namespace reckon {
namespace {

// Its value is an array of BlockTrailer, sorted by offset.
constexpr char kTrailerPropertyName[] = "reckon.block-trailers";
constexpr size_t kBlockTrailerSize = 5;

// The compression type and the checksum that follow a block.
struct BlockTrailer {
  boost::endian::little_uint48_buf_t offset;
  std::array<char, kBlockTrailerSize> bytes;
};

using BlockTrailers = std::vector<BlockTrailer>;

class TrailerRecordingFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  TrailerRecordingFile(std::unique_ptr<rocksdb::FSWritableFile> file,
                       std::shared_ptr<BlockTrailers> trailers)
      : FSWritableFileOwnerWrapper(std::move(file)), trailers_(std::move(trailers)) {}

  using FSWritableFileOwnerWrapper::Append;
  // Without a write buffer, RocksDB appends each trailer separately. Recording other data of that
  // size is harmless.
  rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                           rocksdb::IODebugContext* context) override {
    if (data.size() == kBlockTrailerSize) {
      BlockTrailer& trailer = trailers_->emplace_back();
      trailer.offset = size_bytes_;
      std::ranges::copy(data.ToStringView(), trailer.bytes.begin());
    }
    size_bytes_ += data.size();
    return target()->Append(data, options, context);
  }

 private:
  std::shared_ptr<BlockTrailers> trailers_;
  uint64_t size_bytes_ = 0;
};

class TrailerCollector final : public rocksdb::TablePropertiesCollector {
 public:
  explicit TrailerCollector(std::shared_ptr<const BlockTrailers> trailers)
      : trailers_(std::move(trailers)) {}

  const char* Name() const override { return "TrailerCollector"; }
  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }

  rocksdb::Status AddUserKey(const rocksdb::Slice& /*key*/, const rocksdb::Slice& /*value*/,
                             rocksdb::EntryType /*type*/, rocksdb::SequenceNumber /*sequence*/,
                             uint64_t /*file_size*/) override {
    return rocksdb::Status::OK();
  }

  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    (*properties)[kTrailerPropertyName].assign(reinterpret_cast<const char*>(trailers_->data()),
                                               trailers_->size() * sizeof(BlockTrailer));
    return rocksdb::Status::OK();
  }

 private:
  std::shared_ptr<const BlockTrailers> trailers_;
};

// RocksDB does not tell a collector its file, but creates it directly after that, in one thread.
thread_local std::weak_ptr<const BlockTrailers> last_file_trailers;

class TrailerCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  const char* Name() const override { return "TrailerCollectorFactory"; }

  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    RECKON_ASSERT(!last_file_trailers.expired(), "the table file is not one of BlockChecksumFiles");
    return new TrailerCollector(std::exchange(last_file_trailers, {}).lock());
  }
};

class TrailerReplacingFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  TrailerReplacingFile(std::unique_ptr<rocksdb::FSRandomAccessFile> file, std::string_view property)
      : FSRandomAccessFileOwnerWrapper(std::move(file)),
        trailers_(property.size() / sizeof(BlockTrailer)) {
    property.copy(reinterpret_cast<char*>(trailers_.data()),
                  trailers_.size() * sizeof(BlockTrailer));
  }

  // The index makes no asynchronous, batched or memory-mapped read.
  rocksdb::IOStatus Read(uint64_t offset, size_t size, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* buffer,
                         rocksdb::IODebugContext* context) const override {
    rocksdb::IOStatus status = target()->Read(offset, size, options, result, buffer, context);
    if (!status.ok()) return status;
    const uint64_t end_offset = offset + result->size();
    auto trailer = std::ranges::upper_bound(trailers_, offset, {}, [](const BlockTrailer& other) {
      return other.offset.value() + kBlockTrailerSize;
    });
    for (; trailer != trailers_.end() && trailer->offset.value() < end_offset; ++trailer) {
      uint64_t byte_offset = trailer->offset.value();
      for (const char byte : trailer->bytes) {
        if (byte_offset >= offset && byte_offset < end_offset) buffer[byte_offset - offset] = byte;
        ++byte_offset;
      }
    }
    return status;
  }

 private:
  BlockTrailers trailers_;
};

}  // namespace

BlockChecksumFiles::BlockChecksumFiles(const std::shared_ptr<rocksdb::FileSystem>& base)
    : FileSystemWrapper(base), base_environment_(rocksdb::NewCompositeEnv(base)) {
  rocksdb::BlockBasedTableOptions table;
  table.no_block_cache = true;
  reader_options_.env = base_environment_.get();
  reader_options_.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
}

void BlockChecksumFiles::configure_options(rocksdb::Options& options) {
  options.writable_file_max_buffer_size = 0;
  options.table_properties_collector_factories = {std::make_shared<TrailerCollectorFactory>()};
  options.verify_sst_unique_id_in_manifest = true;
}

rocksdb::IOStatus BlockChecksumFiles::NewWritableFile(
    const std::string& path, const rocksdb::FileOptions& options,
    std::unique_ptr<rocksdb::FSWritableFile>* file, rocksdb::IODebugContext* context) {
  rocksdb::IOStatus status = target()->NewWritableFile(path, options, file, context);
  if (!status.ok()) return status;
  const auto trailers = std::make_shared<BlockTrailers>();
  last_file_trailers = trailers;
  *file = std::make_unique<TrailerRecordingFile>(std::move(*file), trailers);
  return status;
}

rocksdb::IOStatus BlockChecksumFiles::NewRandomAccessFile(
    const std::string& path, const rocksdb::FileOptions& options,
    std::unique_ptr<rocksdb::FSRandomAccessFile>* file, rocksdb::IODebugContext* context) {
  if (!path.ends_with(".sst")) return target()->NewRandomAccessFile(path, options, file, context);
  std::shared_ptr<const rocksdb::TableProperties> properties;
  {
    rocksdb::SstFileReader reader(reader_options_);
    rocksdb::Status opened = reader.Open(path);
    if (!opened.ok()) return rocksdb::status_to_io_status(std::move(opened));
    properties = reader.GetTableProperties();
  }
  rocksdb::IOStatus status = target()->NewRandomAccessFile(path, options, file, context);
  if (!properties->user_collected_properties.contains(kTrailerPropertyName)) {
    ++unprotected_open_count_;
  } else if (status.ok()) {
    *file = std::make_unique<TrailerReplacingFile>(
        std::move(*file), properties->user_collected_properties.at(kTrailerPropertyName));
  }
  return status;
}

}  // namespace reckon
