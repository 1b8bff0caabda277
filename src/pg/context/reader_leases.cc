#include "pg/context/reader_leases.h"

#include "common/event_counter.h"
#include "protocol/reader_lease.h"
#include "store/space_policy.h"

namespace reckon {
namespace {

constexpr size_t kMaxReaderLeaseCount = 100'000;

}  // namespace

void ReaderLeases::renew_lease(PgId pg, std::string_view marker_key) {
  const MonotonicTime now = scheduler_.get_time();
  if (now >= next_cleanup_time_) {
    absl::erase_if(leases_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
    next_cleanup_time_ = now + kReaderLeaseRenewalInterval;
  }
  const std::optional<UploadKeys> keys = UploadKeys::parse_key(marker_key);
  if (keys && (leases_.size() < kMaxReaderLeaseCount || has_lease(pg, keys->upload_id))) {
    leases_[{pg.pool, keys->upload_id}].expiry_time = now + kReaderLeaseDuration;
  }
}

bool ReaderLeases::has_lease(PgId pg, UploadId upload_id) const {
  const auto lease = leases_.find({pg.pool, upload_id});
  return lease != leases_.end() && lease->second.expiry_time > scheduler_.get_time() &&
         !lease->second.is_revoked && !store_.get_usage().is_full;
}

bool ReaderLeases::try_retain_bytes(PgId pg, UploadId upload_id, uint64_t size_bytes) {
  if (!is_write_admitted(store_.get_usage(), WriteClass::RetainedChunks,
                         total_retained_bytes_ + size_bytes)) {
    RECKON_COUNT_EVENT("pg_reader_lease_exceeded_limit");
    leases_[{pg.pool, upload_id}].is_revoked = true;
    return false;
  }
  total_retained_bytes_ += size_bytes;
  if (size_bytes > 0) retained_bytes_[pg] += size_bytes;
  return true;
}

void ReaderLeases::release_bytes(PgId pg, uint64_t size_bytes) {
  if (size_bytes == 0) return;
  total_retained_bytes_ -= size_bytes;
  retained_bytes_.at(pg) -= size_bytes;
  if (retained_bytes_.at(pg) == 0) retained_bytes_.erase(pg);
}

uint64_t ReaderLeases::get_retained_bytes(PgId pg) const {
  const auto entry = retained_bytes_.find(pg);
  return entry == retained_bytes_.end() ? 0 : entry->second;
}

}  // namespace reckon
