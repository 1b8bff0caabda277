#pragma once

#include "runtime/scheduler.h"

namespace reckon {

// Runs `work` on a background thread, and then passes its result to `on_done` on the loop.
template <typename Work, typename OnDone>
void compute_in_background(Scheduler& scheduler, Work work, OnDone on_done) {
  auto result = std::make_shared<std::optional<std::invoke_result_t<Work>>>();
  scheduler.run_in_background(
      [result, work = std::move(work)]() mutable { result->emplace(work()); },
      [result, on_done = std::move(on_done)]() mutable { on_done(std::move(**result)); });
}

}  // namespace reckon
