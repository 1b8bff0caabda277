#include "monitor/state/activation_confirmer.h"

namespace reckon {

Task<Result<void>> ActivationConfirmer::confirm_activation(size_t member_count) {
  if (member_count >= confirmer_.count_sufficient_reporters()) co_return {};
  co_return co_await confirm_commits();
}

Task<Result<void>> ActivationConfirmer::confirm_commits() {
  const Future<Result<void>> confirmation;
  waiters_.emplace_back(confirmation.get_callback());
  if (tasks_.get_task_count() == 0) tasks_.spawn(confirm_batches());
  co_return co_await confirmation;
}

Task<void> ActivationConfirmer::confirm_batches() {
  while (!waiters_.empty()) {
    std::vector<Callback<Result<void>>> batch = std::exchange(waiters_, {});
    const ConfirmationRule rule{.required_reporters = returns_.list_confirmed_nodes()};
    const Result<void> result = co_await confirmer_.confirm_commits(rule);
    for (Callback<Result<void>>& waiter : batch) waiter(result);
  }
}

}  // namespace reckon
