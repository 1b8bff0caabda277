#pragma once

// The checks that a page from another store must pass before its versions are stored.

#include "protocol/peer_messages.h"

namespace reckon {

// Returns whether `page` covers the newest part of `range`, and has every version that the digests
// of its source list for that part.
bool is_complete_page(const CopyReply& page, SequenceRange range);

}  // namespace reckon
