#include "store/log/segment_list.h"

#include "common/stored_value.h"
#include "store/store_files.h"

namespace reckon {

Result<void> save_segment_list(FileSystem& file_system, const SegmentList& list) {
  return write_checksummed_file(file_system, kSegmentListFileName, encode_stored(list).view());
}

Result<SegmentList> load_segment_list(FileSystem& file_system) {
  const Result<Bytes> contents = read_checksummed_file(file_system, kSegmentListFileName);
  if (has_error_code(contents, ErrorCode::NotFound) ||
      has_error_code(contents, ErrorCode::Corrupt)) {
    return SegmentList();
  }
  RECKON_RETURN_IF_ERROR(contents);
  return decode_stored<SegmentList>(*contents);
}

}  // namespace reckon
