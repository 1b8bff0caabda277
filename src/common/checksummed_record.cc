#include "common/checksummed_record.h"

#include <xxhash.h>

#include <boost/endian/arithmetic.hpp>
#include <cstring>

namespace reckon {
namespace {

struct RecordHeader {
  boost::endian::little_uint64_t checksum;
  boost::endian::little_uint32_t format_version;
  boost::endian::little_uint64_t body_size;
};

uint64_t compute_checksum(std::string_view record) {
  record.remove_prefix(sizeof(RecordHeader::checksum));
  return XXH3_64bits(record.data(), record.size());
}

}  // namespace

Bytes make_checksummed_record(uint32_t format_version, std::string_view body) {
  const size_t size = sizeof(RecordHeader) + body.size();
  return Bytes::create(size, [&](char* data) {
    RecordHeader header{0, format_version, body.size()};
    std::memcpy(data, &header, sizeof header);
    body.copy(data + sizeof header, body.size());
    header.checksum = compute_checksum({data, size});
    std::memcpy(data, &header, sizeof header);
  });
}

Result<Bytes> take_checksummed_record(Bytes& input, uint32_t format_version,
                                      std::string_view file_name) {
  RecordHeader header{};
  input.view().copy(reinterpret_cast<char*>(&header), sizeof header);
  if (input.size() < sizeof header || header.body_size > input.size() - sizeof header) {
    return make_error(ErrorCode::Corrupt, "file {} has a truncated record", file_name);
  }
  const Bytes record = input.slice(0, sizeof header + header.body_size);
  if (compute_checksum(record.view()) != header.checksum) {
    return make_error(ErrorCode::Corrupt, "file {} has an invalid checksum", file_name);
  }
  if (header.format_version > format_version) {
    return make_error(ErrorCode::InvalidArgument,
                      "file {} has format version {}, but this release reads at most version {}",
                      file_name, header.format_version.value(), format_version);
  }
  input = input.slice(record.size());
  return record.slice(sizeof header);
}

}  // namespace reckon
