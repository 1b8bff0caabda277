#include "store/log/last_sector.h"

#include "common/event_counter.h"
#include "common/stored_value.h"
#include "runtime/file_salvage.h"
#include "store/log/segment_table.h"
#include "store/store_files.h"

namespace reckon {
namespace {

constexpr const char* kFileName = "store-last-sector";

struct SectorWrite {
  SegmentNumber segment = 0;
  uint64_t offset = 0;
  // Zeros fill the rest of the sector.
  std::string contents;
};

Result<std::shared_ptr<File>> open_segment(FileSystem& file_system, SegmentNumber number) {
  return file_system.open_file(make_numbered_name(kSegmentFilePrefix, number), OpenMode::Existing);
}

Result<void> write_sector(FileSystem& file_system, SectorWrite write) {
  const auto file = open_segment(file_system, write.segment);
  // Release 0.2 ignores the saved sector, and may have removed its segment.
  if (has_error_code(file, ErrorCode::NotFound)) return {};
  RECKON_RETURN_IF_ERROR(file);
  write.contents.resize(File::kSectorSize);
  RECKON_RETURN_IF_ERROR((*file)->write(write.offset, write.contents));
  return (*file)->sync();
}

}  // namespace

Result<LogPosition> pad_last_sector(FileSystem& file_system, const RecordCodec& codec,
                                    LogPosition end) {
  RECKON_COUNT_EVENT("store_last_sector_padded");
  const auto file = open_segment(file_system, end.segment);
  RECKON_RETURN_IF_ERROR(file);
  SectorWrite write{end.segment, round_down_to_sector(end.offset)};
  const size_t used_size = end.offset - write.offset;
  const Result<Bytes> records = salvage_range(file_system, **file, write.offset, used_size);
  RECKON_RETURN_IF_ERROR(records);

  const LogRecord record = log_record::EndBatch{.alignment = File::kSectorSize};
  const RecordLocation location = RecordCodec::compute_location(record, 0, end);
  write.contents = records->view();
  write.contents.resize(used_size + location.header_size);
  codec.encode_header(record, {}, location, &write.contents[used_size]);
  RECKON_RETURN_IF_ERROR(
      write_checksummed_file(file_system, kFileName, encode_stored(write).view()));
  RECKON_RETURN_IF_ERROR(finish_sector_padding(file_system));
  return LocatedRecord{record, location}.get_next_position();
}

Result<void> finish_sector_padding(FileSystem& file_system) {
  const Result<Bytes> contents = read_checksummed_file(file_system, kFileName);
  if (has_error_code(contents, ErrorCode::NotFound)) return {};
  // Without an intact copy, replay treats any damage to the sector like other corruption.
  if (!has_error_code(contents, ErrorCode::Corrupt)) {
    RECKON_RETURN_IF_ERROR(contents);
    Result<SectorWrite> write = decode_stored<SectorWrite>(*contents);
    RECKON_RETURN_IF_ERROR(write);
    RECKON_RETURN_IF_ERROR(write_sector(file_system, std::move(*write)));
  }
  RECKON_RETURN_IF_ERROR(file_system.remove_file(kFileName));
  return file_system.sync_directory();
}

}  // namespace reckon
