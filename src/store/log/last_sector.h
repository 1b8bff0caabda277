#pragma once

// Release 0.1 padded batches to 512 bytes, so its log may end inside a sector. An empty batch fills
// that sector once. A torn write could destroy the acknowledged records before it, so the new
// contents are first saved in a file of one block. Both functions block.

#include "runtime/file_system.h"
#include "store/log/log_record.h"

namespace reckon {

// Pads the log, which ends at `end` and has nothing after that sector, and returns its new end.
Result<LogPosition> pad_last_sector(FileSystem& file_system, const RecordCodec& codec,
                                    LogPosition end);

// Completes an interrupted pad_last_sector(). Must precede any read of the log.
Result<void> finish_sector_padding(FileSystem& file_system);

}  // namespace reckon
