#pragma once

#include "runtime/task.h"

namespace reckon {

// Runs `work` on a background thread, and then passes its result to `on_done` on the loop.
template <typename Work, typename OnDone>
void compute_in_background(Scheduler& scheduler, Work work, OnDone on_done) {
  auto result = std::make_shared<std::optional<std::invoke_result_t<Work>>>();
  scheduler.run_in_background(
      [result, work = std::move(work)]() mutable { result->emplace(work()); },
      [result, on_done = std::move(on_done)]() mutable { on_done(std::move(**result)); });
}

template <typename Work>
Future<std::invoke_result_t<Work>> compute_in_background(Scheduler& scheduler, Work work) {
  Future<std::invoke_result_t<Work>> result;
  compute_in_background(scheduler, std::move(work), result.get_callback());
  return result;
}

}  // namespace reckon
