#pragma once

#include "common/admission_counter.h"
#include "protocol/tombstone_age.h"
#include "rpc/send_window.h"

namespace reckon {

struct ShardOptions {
  // What one holder has in flight: the reads for which clients wait, and all other requests.
  AdmissionLimits read_limits{.max_request_count = 2048, .max_bytes = 256 * kMiB};
  AdmissionLimits background_limits{.max_request_count = 1024, .max_bytes = 64 * kMiB};
  // The gets for which one member is fetching shards, and the sizes of their records.
  AdmissionLimits decoding_limits{.max_request_count = 2048, .max_bytes = 256 * kMiB};
  // A get asks further holders after this long, or later while most replies take as long.
  Duration min_hedge_delay = 30ms;
  uint64_t decoded_cache_bytes = 256 * kMiB;

  // How often a primary compares the digests of a pg's slots without a reason, and the longest
  // delay before it repeats a failed job.
  Duration check_interval = 10min;
  // How long encoding waits for a holder that is down or refuses shards, before it goes on without
  // that slot. The shards that it then omits must be reconstructed later.
  Duration gap_delay = 2min;
};

struct PgOptions {
  // For appends, confirmations and lookups.
  Duration peer_timeout = 500ms;
  // For seals, stages and request table pages.
  Duration peering_timeout = 1s;
  // After this long, peering continues without the seals that its quorum does not need.
  Duration optional_seal_timeout = 100ms;
  // For copy pages and repeated stages.
  Duration transfer_timeout = 5s;
  // How long a request waits for its pg to finish peering before it is refused.
  Duration activation_timeout = 250ms;
  // A pg that still serves reads and has no waiting request peers in the background. These are the
  // mean time between two such pgs in the whole cluster, and the longest delay of one.
  Duration idle_peering_interval = 1ms;
  Duration max_idle_peering_delay = 5s;
  // After a small, planned change of the map, a pg with a write in this period peers at once
  // instead, so that its next write does not wait.
  Duration eager_peering_write_age = 2s;
  // In one loop iteration, a node moves at most this many pgs to the next epoch, or starts their
  // peering. The next slice follows after the interval.
  size_t map_slice_size = 1024;
  Duration map_slice_interval = 0s;
  // How long the primary waits for an append to carry its watermark before it sends it alone.
  Duration commit_notice_delay = 5ms;
  // How often each pg checks for recovery, repair and release.
  Duration maintenance_interval = 1s;
  // How often members are compared and tell the monitors what they hold, so that tombstones can be
  // purged.
  Duration purge_interval = 10min;
  // Must be equal on all nodes, so only simulations change it.
  Duration min_tombstone_age = kMinTombstoneAge;

  // Limits on one pg's pending entries. They keep a seal reply within one frame.
  size_t max_pending_count = 1024;
  size_t max_pending_bytes = 8 * kMiB;
  // For AppendPacer, in entries. The delay is well below kMinSlowLatency.
  SendWindowOptions append_window{.target_delay = 40ms, .min_limit = 64};
  // For the windows of PgContext. A whole peering attempt counts as one request.
  // Attempts are late on a slow machine whatever their number, hence the high minimum.
  SendWindowOptions urgent_window{.target_delay = 500ms, .min_limit = 16, .initial_limit = 32};
  SendWindowOptions background_window{.target_delay = 250ms, .min_limit = 1, .initial_limit = 2};

  size_t request_page_row_count = 32768;
  // A stage carries the request rows that its receiver may lack, if they are fewer than this.
  size_t stage_request_row_count = 1024;
  // The most copy pages that one node has in flight, their size without client traffic, and their
  // smallest size with it, which is a quarter of a unit of the BackgroundPacer's window.
  size_t recovery_concurrency = 32;
  uint32_t idle_copy_page_bytes = 512 * kKiB;
  uint32_t busy_copy_page_bytes = 16 * kKiB;
  // After this long, the substitute of a slow node copies the history, without which the pg
  // collects no chunk and purges no tombstone. Longer than SlowNodeOptions::max_period.
  Duration slow_holder_timeout = 1h;
  // A member with more ranges than this closes its gaps first, so that its pg record lists them
  // all.
  size_t max_range_count = 16;

  // After this long, a node answers a list request with the keys that it has found.
  Duration max_list_duration = 50ms;
  // How long the chunks of a replaced object remain, so that reads in progress can finish.
  Duration chunk_grace_period = 10s;
  // The pause between two scans for abandoned uploads, and after each upload in a scan.
  Duration upload_scan_interval = 5min;
  Duration upload_scan_step_delay = 20ms;

  // The pause between two checks for objects whose own lifetime has elapsed.
  Duration expiry_interval = 10s;
  // The pause between two scans of the prefixes of lifecycle rules, and the unit of their ages.
  Duration lifecycle_scan_interval = 10min;
  std::chrono::seconds lifecycle_day = 24h;

  ShardOptions shards;
};

}  // namespace reckon
