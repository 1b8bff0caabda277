#pragma once

#include "erasure/codec.h"
#include "erasure/read_planner.h"
#include "pg/context/transfer_options.h"
#include "pg/shards/shard_service.h"
#include "rpc/latency_estimator.h"

namespace reckon {

// One coded record, and the holders among which its shards are sought.
struct CodedRecord {
  PgId pg;
  SlotTablePointer table;
  ShardId id;
  Locator locator;
};

// Returns the target of the holder at `holder_index` in `slot`. Index 0 is the current holder.
inline ShardTarget make_shard_target(PgId pg, const SlotTable& table, SlotIndex slot,
                                     size_t holder_index = 0) {
  return {pg, slot, table.slots.at(slot).holders.at(holder_index).store_id, table.version};
}

// Calls the holders of shards, this node included. It must outlive its tasks. Not thread-safe.
class ShardClient {
 public:
  ShardClient(PgContext& context, ShardService& local_service)
      : context_(context), local_service_(local_service) {}

  // Sends a request of protocol/shard_messages.h as background work, once. Fails as
  // Messenger::call() does, or with the holder's error.
  template <typename Request>
  Task<Result<typename Request::Reply>> call_holder(NodeId node_id, Request request) {
    return call_holder(node_id, std::move(request), get_background_options());
  }

  // Succeeds only if the current holder of the shard's slot has acknowledged its content hash.
  // Fails with ConditionFailed if that holder has other content under the version.
  Task<Result<void>> write_shard(PgId pg, SlotTablePointer table, Shard shard);

  // Returns a decoder with the verified shards of `slots`, or with any k, from current and former
  // holders. With k or more `slots`, success shows that the record is readable. Fails with NotFound
  // if the holders that are not lost have too few intact shards, and with Unavailable if one that
  // did not answer may have what is missing.
  Task<Result<ShardDecoder>> fetch_shards(CodedRecord record, SlotSet slots,
                                          bool is_background = true);

  // Returns the verified shard of `slot`: a copy from any of its holders, or else a reconstruction.
  // Fails as fetch_shards() and ShardDecoder::read_shard() do.
  Task<Result<Bytes>> restore_shard(CodedRecord record, SlotIndex slot);

  // A get asks further holders after this long.
  Duration get_hedge_delay() const { return reply_latency_.get_timeout(); }

 private:
  class Fetch;

  template <typename Request>
  Task<Result<typename Request::Reply>> call_holder(NodeId node_id, Request request,
                                                    CallOptions options) {
    if (node_id == context_.self.node_id) {
      co_return co_await local_service_.serve_request(std::move(request));
    }
    co_return co_await context_.call_peer(node_id, request, options);
  }

  CallOptions get_background_options() const {
    return make_transfer_options(context_.options.transfer_timeout, Channel::Bulk);
  }

  bool was_overdue(NodeId node_id) const;

  PgContext& context_;
  ShardService& local_service_;
  // Of the replies for which a get waited.
  LatencyEstimator reply_latency_{context_.options.shards.min_hedge_delay};
  // Bounds the queue that repairs add to gets. The pacer alone allows a delay as long as a whole
  // step, which a get would meet at each of its holders. See journal/coded-repair.md.
  SendWindow background_reads_{context_.scheduler,
                               {.target_delay = 12ms, .min_limit = 3, .initial_limit = 8}};
  // When each holder last failed to answer a get in time.
  absl::flat_hash_map<NodeId, MonotonicTime> overdue_times_;
};

}  // namespace reckon
