#pragma once

// Reads that turn an unreadable sector into corrupt bytes. Every stored record has a checksum, so
// the code that repairs corruption then repairs read errors too. All functions block.

#include "runtime/file_system.h"

namespace reckon {

// As File::read(), but substitutes filler for each unreadable sector and logs the error. Fails if
// the disk accepts no writes either, because such an outage may end with all data intact.
Result<Bytes> salvage_range(FileSystem& file_system, File& file, uint64_t offset, size_t size);

// As above for all of file `name`, as the disk holds it and not as the page cache does.
Result<Bytes> salvage_file(FileSystem& file_system, const std::string& name);

}  // namespace reckon
