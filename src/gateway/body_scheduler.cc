#include "gateway/body_scheduler.h"

#include "common/event_counter.h"

namespace reckon::gateway {

Future<> BodyScheduler::wait_for_turn(const std::string& key_name, size_t size_bytes) {
  RECKON_COUNT_EVENT("gateway_body_step_scheduled");
  const Future<> turn;
  Callback<> on_turn = turn.get_callback();
  // Such a key is charged too, but does not wait one loop iteration for each step.
  if (steps_.is_below_share(key_name)) std::exchange(on_turn, [] {})();
  steps_.submit_request(
      key_name, size_bytes, MonotonicTime::max(),
      [this, on_turn = std::move(on_turn)](RequestScheduler::Grant grant) mutable {
        // A slow client must not occupy the window.
        steps_.finish_request(grant.id.value(), /*has_succeeded=*/false);
        on_turn();
      });
  return turn;
}

}  // namespace reckon::gateway
