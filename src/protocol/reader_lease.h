#pragma once

// A reader of a large object keeps the chunks of its version from being collected after an
// overwrite. It reads the key of the upload's marker at the primary with
// ReadRequest::renews_reader_lease. A lease only delays a deletion, so losing it is safe.

#include "runtime/scheduler.h"

namespace reckon {

// Below the default PgOptions::chunk_grace_period, which protects a reader until its first renewal,
// also after a failover.
inline constexpr Duration kReaderLeaseRenewalInterval = 5s;
inline constexpr Duration kReaderLeaseDuration = 4 * kReaderLeaseRenewalInterval;
// A reader that has made no progress for this long does not renew its lease.
inline constexpr Duration kMaxReaderIdleTime = 15min;

}  // namespace reckon
