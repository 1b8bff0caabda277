#pragma once

#include <deque>
#include <map>

#include "protocol/list_messages.h"
#include "runtime/task.h"

namespace reckon {

// Pgs whose keys below `next_key` have been merged.
struct ListCursor {
  std::vector<uint32_t> pg_indexes;
  std::string next_key;
  uint32_t failure_count = 0;
  uint32_t batch_count = 0;
  uint32_t empty_batch_count = 0;
};

// The parallel requests of one round of a listing. Once few are unanswered, it sends their pgs to
// other members too, and takes whichever answer is complete first.
class ListRound {
 public:
  // The ascending pg indexes of each node. Those without a node have no member that is up.
  using Assignment = std::map<std::optional<NodeId>, std::vector<uint32_t>>;

  class Delegate {
   public:
    virtual ~Delegate() = default;
    virtual Assignment assign_pgs(const ListCursor& cursor) = 0;
    // `on_done` does not run inside the call.
    virtual void send_request(NodeId node, const ListCursor& cursor,
                              Callback<Result<ListResult>> on_done) = 0;
  };

  struct Call {
    NodeId node;
    ListCursor cursor;
    std::optional<Result<ListResult>> result;
  };

  ListRound(Scheduler& scheduler, Delegate& delegate)
      : scheduler_(scheduler), delegate_(delegate), start_time_(scheduler.get_time()) {}

  void start_request(NodeId node, ListCursor cursor);
  size_t get_request_count() const { return requests_.size(); }
  // Returns finished calls, which have each requested pg once. No request is hedged before
  // `min_hedge_delay`.
  Task<std::vector<Call>> wait_for_results(Duration min_hedge_delay);

 private:
  struct Request {
    Call call;
    std::deque<Call> hedges;

    bool is_covered_by_hedges() const;
    bool is_finished() const { return call.result || is_covered_by_hedges(); }
  };

  void send_call(Call& call, bool is_hedge);
  void hedge_request(Request& request);
  // Returns whether so few requests lack a reply that their nodes are slow, and not the cluster.
  bool has_few_pending() const;
  Future<> wait_for_wakeup();
  void wake_up();

  Scheduler& scheduler_;
  Delegate& delegate_;
  const MonotonicTime start_time_;
  std::deque<Request> requests_;
  // Without hedges.
  size_t pending_count_ = 0;
  Callback<> on_wakeup_;
  LifetimeGuard guard_;
};

}  // namespace reckon
