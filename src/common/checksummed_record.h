#pragma once

// The framing of small files and of the Paxos log:
//
//   8 bytes   XXH3 of the rest of the record     (integers are little-endian)
//   4 bytes   format version
//   8 bytes   body size
//   body

#include "common/result.h"
#include "reckon/bytes.h"

namespace reckon {

Bytes make_checksummed_record(uint32_t format_version, std::string_view body);

// Removes the first record from `input`, which is part of file `file_name`, and returns its body.
// Fails with Corrupt if the record is truncated or has an invalid checksum, and with
// InvalidArgument if it is intact but has a version above `format_version`.
Result<Bytes> take_checksummed_record(Bytes& input, uint32_t format_version,
                                      std::string_view file_name);

}  // namespace reckon
