#pragma once

#include "bench/operation.h"
#include "map/map_types.h"

namespace reckon::bench {

struct Completion {
  const Operation& operation;
  const Reply& reply;
  // The result of verify_reply().
  Result<void> verdict;
  MonotonicTime end_time;
  uint64_t client_id = 0;
  // The client's map at `end_time`.
  MapStamp map_stamp;
};

// Decides which operations one worker sends, and when. Sans-I/O.
class Phase {
 public:
  virtual ~Phase() = default;

  // Returns an operation to send at `now`, if any. The caller repeats the call until there is none.
  virtual std::optional<Operation> take_operation(MonotonicTime now, size_t in_flight_count) = 0;

  // Returns when to call take_operation() again if no operation completes earlier. The phase is
  // over when there is no such time and nothing is in flight.
  virtual std::optional<MonotonicTime> get_wakeup_time() const = 0;

  virtual void handle_completion(const Completion& completion) = 0;
};

}  // namespace reckon::bench
