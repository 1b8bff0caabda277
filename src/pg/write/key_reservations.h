#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>

#include "protocol/client_messages.h"
#include "runtime/scheduler.h"

namespace reckon {

// The S3 writes that have announced themselves to a primary, and have not finished.
//
// Such a write never replaces one with a later start time, because its client may have abandoned
// it. So that it need not fail, the later mutations of its key wait for it briefly. Only progress
// depends on this: a write that has lost its reservation and is overtaken gets an error.
class KeyReservations {
 public:
  // `on_timeout` must release or renew the reservation of that key and WriteIntent::id.
  KeyReservations(Scheduler& scheduler,
                  std::function<void(const std::string&, uint64_t)> on_timeout)
      : scheduler_(scheduler), on_timeout_(std::move(on_timeout)) {}

  // A repetition keeps the latest `start_time`, which is then not before the one that the write
  // uses. So no two writes wait for each other.
  void reserve_key(const std::string& key, uint64_t id, MonotonicTime start_time,
                   bool can_be_overwritten = false);
  // Restarts the timeout of the reservation, if it exists.
  void renew_reservation(const std::string& key, uint64_t id);
  // Returns whether the reservation existed.
  bool release_key(const std::string& key, uint64_t id);

  std::optional<MonotonicTime> find_start_time(const std::string& key, uint64_t id) const;
  // Returns a key for which `mutation`, from `start_time`, must wait for an earlier write, or null.
  const std::string* find_blocking_key(const Mutation& mutation, MonotonicTime start_time) const;

  // A client's conditional write fails whenever the S3 write that it waited for is applied. So
  // that its retries do not starve, from whichever client, such waits add up to a priority over the
  // key's reservations.
  void record_failed_wait(const std::string& key, Duration wait_time);
  void clear_failed_waits(const std::string& key) { failed_waits_.erase(key); }
  bool has_priority(const std::string& key) const;

 private:
  struct Reservation {
    explicit Reservation(Scheduler& scheduler)
        : creation_time(scheduler.get_time()), timer(scheduler) {}

    uint64_t id = 0;
    MonotonicTime start_time;
    MonotonicTime creation_time;
    bool can_be_overwritten = false;
    Timer timer;
  };

  struct FailedWaits {
    explicit FailedWaits(Scheduler& scheduler) : timer(scheduler) {}

    Duration total_time{};
    Timer timer;
  };

  // Returns null if it does not exist. `Self` is KeyReservations, with or without const.
  template <typename Self>
  static auto* find_reservation(Self& self, const std::string& key, uint64_t id);

  Scheduler& scheduler_;
  std::function<void(const std::string&, uint64_t)> on_timeout_;
  std::map<std::string, std::list<Reservation>> reservations_;
  std::map<std::string, FailedWaits> failed_waits_;
};

}  // namespace reckon
