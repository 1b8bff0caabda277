#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <utility>

#include "common/units.h"
#include "gateway/s3/s3_error.h"

namespace reckon::gateway {

// The most that an upload buffers: the client's window of chunks and two more pieces.
inline constexpr uint64_t kStreamMemorySize = 10 * kMiB;

// Smaller transfers are free, so large ones cannot starve them. The connection limit bounds them.
inline constexpr uint64_t kMaxUncountedMemorySize = 64 * kKiB;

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

  // Requires that nothing is reserved, and that no other thread uses this object yet.
  void set_limit(uint64_t limit) { limit_ = limit; }
  // `reclaim` runs before each counted reservation grows, with the increase. It may end others. The
  // requirement is the same.
  void set_reclaimer(std::function<void(uint64_t increase)> reclaim) {
    reclaim_ = std::move(reclaim);
  }
  uint64_t get_used_amount() const { return used_amount_; }

 private:
  friend class Reservation;
  friend class SharedUse;

  S3Result<void> add_charge(const Account& account, uint64_t held_amount, uint64_t increase);
  void remove_charge(const Account& account, uint64_t amount);
  // These two require `mutex_`.
  void reduce_charge(size_t id, uint64_t amount);
  uint64_t get_charge(size_t id) const;

  const std::string_view setting_name_;
  uint64_t limit_;
  const uint64_t max_uncounted_amount_;
  std::function<void(uint64_t)> reclaim_;
  mutable std::mutex mutex_;
  // Changes only under `mutex_`.
  std::atomic<uint64_t> used_amount_ = 0;
  // By Account::user and Account::client. No value is 0.
  absl::flat_hash_map<size_t, uint64_t> charges_;
  // The number of SharedUse objects, by reservation and Account::user.
  absl::flat_hash_map<std::pair<const void*, size_t>, size_t> use_counts_;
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
  void shrink_to(uint64_t amount);
  uint64_t get_amount() const { return amount_; }

 private:
  friend class SharedUse;

  FairBudget* budget_;
  Account account_;
  uint64_t amount_ = 0;
};

// Counts a reservation that several users keep alive toward the share of one of them, once for any
// number of that user's requests. It takes no more of the budget.
class SharedUse {
 public:
  // `reservation` must outlive this object, and must not grow or move.
  SharedUse(const Reservation& reservation, const Account& account);
  SharedUse(const SharedUse&) = delete;
  ~SharedUse();

 private:
  const Reservation& reservation_;
  const size_t user_;
};

}  // namespace reckon::gateway
