#pragma once

// The checks that a page from another store must pass before its versions are stored.

#include "protocol/peer_messages.h"
#include "store/store.h"

namespace reckon {

// Returns the sequence numbers of the versions in `page`.
RangeSet list_sequences(const CopyReply& page);

// Narrows `page` to the range that `other` covers too, and adds the versions of `other`. Both end
// at the same sequence number. Returns the sequence numbers that only one of them had.
RangeSet merge_pages(CopyReply& page, CopyReply other);

// Returns whether `page` covers the newest part of `range`, and has every version that the digests
// of its source list for that part.
bool is_complete_page(const CopyReply& page, SequenceRange range);

// Returns whether a replica in `state`, which should already have the versions in `page`, may store
// those that it lacks. It must not if it may have purged the deletion of one.
bool can_merge_page(const ReplicaState& state, const CopyReply& page, SequenceRange range);

}  // namespace reckon
