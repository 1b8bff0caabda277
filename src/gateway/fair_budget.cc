#include "gateway/fair_budget.h"

namespace reckon::gateway {
namespace {

// An account may hold this multiple of what it leaves free.
constexpr uint64_t kMaxHeldToFreeRatio = 3;

// Returns how much of `free_amount` an account with `charge` may add to a reservation of
// `held_amount`.
uint64_t compute_allowance(uint64_t free_amount, uint64_t charge, uint64_t held_amount) {
  if (charge == held_amount) return free_amount;
  const uint64_t min_free_amount = (free_amount + charge) / (kMaxHeldToFreeRatio + 1);
  return free_amount - std::min(min_free_amount, free_amount);
}

}  // namespace

Account Account::create(std::string_view user_name, std::string_view client_name) {
  Account account{absl::HashOf(user_name)};
  if (!client_name.empty()) account.client = absl::HashOf(user_name, client_name);
  return account;
}

uint64_t FairBudget::get_charge(size_t id) const {
  const auto entry = charges_.find(id);
  return entry == charges_.end() ? 0 : entry->second;
}

S3Result<void> FairBudget::add_charge(const Account& account, uint64_t held_amount,
                                      uint64_t increase) {
  if (reclaim_) reclaim_(increase);
  const std::lock_guard lock(mutex_);
  uint64_t allowance =
      compute_allowance(limit_ - used_amount_, get_charge(account.user), held_amount);
  if (account.client) {
    allowance = compute_allowance(allowance, get_charge(*account.client), held_amount);
  }
  if (increase > allowance) {
    return make_http_error(kSlowDown,
                           "requests in progress occupy this user's share of {}={}; retry later",
                           setting_name_, limit_);
  }
  used_amount_ += increase;
  charges_[account.user] += increase;
  if (account.client) charges_[*account.client] += increase;
  return {};
}

void FairBudget::remove_charge(const Account& account, uint64_t amount) {
  const std::lock_guard lock(mutex_);
  used_amount_ -= amount;
  reduce_charge(account.user, amount);
  if (account.client) reduce_charge(*account.client, amount);
}

void FairBudget::reduce_charge(size_t id, uint64_t amount) {
  const auto entry = charges_.find(id);
  entry->second -= amount;
  if (entry->second == 0) charges_.erase(entry);
}

Reservation::~Reservation() { shrink_to(0); }

void Reservation::shrink_to(uint64_t amount) {
  if (amount <= budget_->max_uncounted_amount_) amount = 0;
  if (amount >= amount_) return;
  budget_->remove_charge(account_, amount_ - amount);
  amount_ = amount;
}

S3Result<void> Reservation::grow_to(uint64_t amount) {
  if (amount <= std::max(amount_, budget_->max_uncounted_amount_)) return {};
  RECKON_RETURN_IF_ERROR(budget_->add_charge(account_, amount_, amount - amount_));
  amount_ = amount;
  return {};
}

SharedUse::SharedUse(const Reservation& reservation, const Account& account)
    : reservation_(reservation), user_(account.user) {
  if (reservation_.amount_ == 0) return;
  FairBudget& budget = *reservation_.budget_;
  const std::lock_guard lock(budget.mutex_);
  if (++budget.use_counts_[{&reservation_, user_}] == 1) {
    budget.charges_[user_] += reservation_.amount_;
  }
}

SharedUse::~SharedUse() {
  if (reservation_.amount_ == 0) return;
  FairBudget& budget = *reservation_.budget_;
  const std::lock_guard lock(budget.mutex_);
  const auto entry = budget.use_counts_.find({&reservation_, user_});
  if (--entry->second > 0) return;
  budget.use_counts_.erase(entry);
  budget.reduce_charge(user_, reservation_.amount_);
}

}  // namespace reckon::gateway
