#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>
#include <utility>

#include "common/units.h"
#include "gateway/s3/s3_error.h"

namespace reckon::gateway {

// The most that one streamed transfer buffers: the client's window of chunks and two more pieces.
inline constexpr uint64_t kStreamMemorySize = 10 * kMiB;

// Identifies who is charged for a reservation, by hashes of names.
struct Account {
  // `client_name` distinguishes the many clients of one user. It may be empty.
  static Account create(std::string_view user_name, std::string_view client_name);

  size_t user = 0;
  std::optional<size_t> client;
};

// A resource that no user can exhaust. A user may hold 3/4 of what the other users leave, and a
// client 3/4 of what its user's other clients leave of that. An account's only reservation is not
// subject to its own fraction, so that a small limit still admits one transfer. Thread-safe.
class FairBudget {
 public:
  // `setting_name` is a literal, for errors. Reservations up to `max_uncounted_amount` are free.
  FairBudget(std::string_view setting_name, uint64_t limit, uint64_t max_uncounted_amount = 0)
      : setting_name_(setting_name), limit_(limit), max_uncounted_amount_(max_uncounted_amount) {}

  uint64_t get_used_amount() const;

 private:
  friend class Reservation;

  S3Result<void> add_charge(const Account& account, uint64_t held_amount, uint64_t increase);
  void remove_charge(const Account& account, uint64_t amount);
  uint64_t get_charge(size_t id) const;

  const std::string_view setting_name_;
  const uint64_t limit_;
  const uint64_t max_uncounted_amount_;
  mutable std::mutex mutex_;
  uint64_t used_amount_ = 0;
  // By Account::user and Account::client. No value is 0.
  absl::flat_hash_map<size_t, uint64_t> charges_;
};

// A part of a FairBudget, which is returned on destruction.
class Reservation {
 public:
  Reservation(FairBudget& budget, Account account) : budget_(&budget), account_(account) {}
  Reservation(Reservation&& other) noexcept
      : budget_(other.budget_),
        account_(other.account_),
        amount_(std::exchange(other.amount_, 0)) {}
  ~Reservation();

  // Fails with SlowDown if `amount` would exceed the account's share.
  S3Result<void> grow_to(uint64_t amount);

 private:
  FairBudget* budget_;
  Account account_;
  uint64_t amount_ = 0;
};

}  // namespace reckon::gateway
