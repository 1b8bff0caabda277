#include "pg/write/key_reservations.h"

#include <algorithm>

namespace reckon {
namespace {

// Suffices for a retry by a new process.
constexpr Duration kFailedWaitLifetime = 5s;
// A shorter total gives no priority, which would make S3 writes fail.
constexpr Duration kMaxFailedWaitTime = 50ms;

}  // namespace

template <typename Self>
auto* KeyReservations::find_reservation(Self& self, const std::string& key, uint64_t id) {
  const auto entry = self.reservations_.find(key);
  using Pointer = decltype(&entry->second.front());
  if (entry == self.reservations_.end()) return Pointer();
  const auto reservation = std::ranges::find(entry->second, id, &Reservation::id);
  return reservation == entry->second.end() ? Pointer() : &*reservation;
}

void KeyReservations::reserve_key(const std::string& key, uint64_t id, MonotonicTime start_time,
                                  bool can_be_overwritten) {
  Reservation* reservation = find_reservation(*this, key, id);
  if (reservation == nullptr) {
    reservation = &reservations_[key].emplace_back(scheduler_);
    reservation->id = id;
    reservation->start_time = start_time;
    reservation->can_be_overwritten = can_be_overwritten;
  }
  reservation->start_time = std::max(reservation->start_time, start_time);
  renew_reservation(key, id);
}

void KeyReservations::renew_reservation(const std::string& key, uint64_t id) {
  Reservation* const reservation = find_reservation(*this, key, id);
  if (reservation == nullptr) return;
  reservation->timer.start(WriteIntent::kReservationTimeout,
                           [this, key = key, id] { on_timeout_(key, id); });
}

bool KeyReservations::release_key(const std::string& key, uint64_t id) {
  const auto entry = reservations_.find(key);
  if (entry == reservations_.end()) return false;
  const size_t released_count =
      entry->second.remove_if([&](const Reservation& reservation) { return reservation.id == id; });
  if (entry->second.empty()) reservations_.erase(entry);
  return released_count > 0;
}

std::optional<MonotonicTime> KeyReservations::find_start_time(const std::string& key,
                                                              uint64_t id) const {
  const Reservation* const reservation = find_reservation(*this, key, id);
  if (reservation == nullptr) return std::nullopt;
  return reservation->start_time;
}

const std::string* KeyReservations::find_blocking_key(const Mutation& mutation,
                                                      MonotonicTime start_time) const {
  const std::optional<WriteFence>& fence = mutation.fence;
  const auto is_blocked = [&](const std::string& key, bool is_overwrite) {
    const auto entry = reservations_.find(key);
    if (entry == reservations_.end()) return false;
    return std::ranges::any_of(entry->second, [&](const Reservation& reservation) {
      const bool will_be_overwritten =
          is_overwrite && reservation.can_be_overwritten && reservation.creation_time < start_time;
      return reservation.start_time < start_time && !will_be_overwritten;
    });
  };
  // As RecentWrites counts them.
  const bool is_overwrite =
      fence ? fence->is_overwrite()
            : mutation.object.info.exists() && !mutation.has_condition_on_object();
  if (is_blocked(mutation.object.key, is_overwrite)) return &mutation.object.key;
  for (const StoredObject& companion : mutation.companions) {
    if (is_blocked(companion.key, /*is_overwrite=*/false)) return &companion.key;
  }
  return nullptr;
}

void KeyReservations::record_failed_wait(const std::string& key, Duration wait_time) {
  FailedWaits& waits = failed_waits_.try_emplace(key, scheduler_).first->second;
  waits.total_time += wait_time;
  waits.timer.start(kFailedWaitLifetime, [this, key = key] { clear_failed_waits(key); });
}

bool KeyReservations::has_priority(const std::string& key) const {
  const auto waits = failed_waits_.find(key);
  return waits != failed_waits_.end() && waits->second.total_time > kMaxFailedWaitTime;
}

}  // namespace reckon
