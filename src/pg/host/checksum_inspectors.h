#pragma once

#include "rpc/messenger.h"

namespace reckon {

// Makes the I/O threads compute the log's checksums of the objects that they receive.
void register_checksum_inspectors(Messenger& messenger);

}  // namespace reckon
