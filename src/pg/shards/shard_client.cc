#include "pg/shards/shard_client.h"

#include "common/event_counter.h"

namespace reckon {
namespace {

// For this long after a holder has failed to answer in time, gets prefer other holders.
constexpr Duration kSlowHolderPeriod = 1s;

}  // namespace

// One run of ShardClient::fetch_shards().
class ShardClient::Fetch {
 public:
  Fetch(ShardClient& client, const CodedRecord& record, SlotSet slots, bool is_background)
      : client_(client),
        context_(client.context_),
        record_(record),
        is_background_(is_background),
        decoder_(record.locator),
        planner_(record.locator.profile, slots, list_sources()) {}

  Task<Result<ShardDecoder>> run() {
    while (planner_.get_status() == ShardReadStatus::InProgress) {
      event_ = {};
      send_requests();
      co_await event_;
    }
    for (const Request& request : requests_) {
      if (request.state == RequestState::Overdue) mark_holder_slow(request);
    }
    if (planner_.get_status() == ShardReadStatus::Complete) co_return std::move(decoder_);
    co_return make_error(planner_.get_status() == ShardReadStatus::Missing ? ErrorCode::NotFound
                                                                           : ErrorCode::Unavailable,
                         "too few of the {} shards of version {} of pg {} are readable: {}",
                         record_.locator.profile, record_.id.version, record_.pg, last_error_);
  }

 private:
  enum class RequestState : uint8_t { Idle, Pending, Overdue };

  struct Request {
    NodeId node_id;
    ShardTarget target;
    // No other store should have the shard.
    bool is_only_holder = false;
    RequestState state = RequestState::Idle;
  };

  // Also fills `requests_`. A former holder is more likely to have an old shard than the current
  // one.
  std::vector<ShardSource> list_sources() {
    std::vector<ShardSource> sources;
    const SlotTable& table = *record_.table;
    // With more overdue holders than parity, the cause is general load, and asking all adds to it.
    // A repair passes a table without the holders that lack the shard, so a slot may have none.
    const auto has_overdue_holder = [&](const Slot& slot) {
      return !slot.holders.empty() && client_.was_overdue(slot.holders.front().node_id);
    };
    const bool avoids_overdue_holders =
        std::ranges::count_if(table.slots, has_overdue_holder) <= table.profile.parity_count;
    const auto slot_count = static_cast<SlotIndex>(table.slots.size());
    for (SlotIndex slot = 0; slot < slot_count; ++slot) {
      const std::vector<SlotHolder>& holders = table.slots[slot].holders;
      for (size_t index = holders.size(); index-- > 0;) {
        const auto [node_id, store_id] = holders[index];
        if (is_store_lost(*context_.map, node_id, store_id)) continue;
        const auto liveness = context_.map->get_liveness(node_id);
        // The holder of an incomplete or moving slot is being repaired, and often lacks the shard.
        const bool is_new_holder = index == 0 && holders.size() > 1;
        const bool is_doubtful =
            !is_background_ && (!table.slots[slot].is_complete || is_new_holder);
        const bool is_slow = liveness.is_slow || is_doubtful ||
                             (avoids_overdue_holders && client_.was_overdue(node_id));
        const HolderHealth health = is_slow ? HolderHealth::Slow : HolderHealth::Fast;
        sources.push_back({slot, liveness.is_up ? health : HolderHealth::Down});
        requests_.push_back({node_id, make_shard_target(record_.pg, table, slot, index),
                             table.slots[slot].is_verified()});
      }
    }
    return sources;
  }

  void send_requests() {
    const std::vector<size_t> indexes = planner_.plan_requests();
    if (!indexes.empty()) start_hedge_timer();
    for (const size_t index : indexes) tasks_.spawn(read_shard(index));
  }

  void start_hedge_timer() {
    if (hedge_timer_.is_running()) return;
    // A repair reads no extra shard unless a holder is unresponsive.
    hedge_timer_.start(
        is_background_ ? context_.options.transfer_timeout / 2 : client_.get_hedge_delay(),
        [this] { mark_requests_overdue(); });
  }

  void mark_requests_overdue() {
    RECKON_COUNT_EVENT("pg_shard_read_hedged");
    for (size_t index = 0; index < requests_.size(); ++index) {
      if (requests_[index].state != RequestState::Pending) continue;
      requests_[index].state = RequestState::Overdue;
      planner_.mark_overdue(index);
    }
    event_.get_callback()();
  }

  Task<void> read_shard(size_t index) {
    Request& request = requests_[index];
    SendWindow& window = client_.background_reads_;
    SendPermit permit;
    // A request to a holder that is down would keep its permit until the timeout.
    if (is_background_ && request.node_id != context_.self.node_id &&
        context_.map->get_liveness(request.node_id).is_up) {
      co_await permit.acquire(window, context_.scheduler.get_time());
      start_hedge_timer();
    }
    request.state = RequestState::Pending;
    const MonotonicTime send_time = context_.scheduler.get_time();
    const ReadShardRequest message{request.target, record_.id, false, is_background_};
    const CallOptions options =
        is_background_ ? client_.get_background_options()
                       : make_transfer_options(context_.options.peering_timeout, Channel::Data);
    Result<ReadShardRequest::Reply> reply =
        co_await client_.call_holder(request.node_id, message, options);
    request.state = RequestState::Idle;
    if (permit.is_granted()) window.record_sample({send_time, context_.scheduler.get_time()});
    permit.release();
    if (reply && !is_background_) {
      client_.reply_latency_.record_latency(context_.scheduler.get_time() - send_time);
    }
    planner_.record_outcome(
        index, classify_result(request, reply.and_then([&](ReadShardRequest::Reply& shard) {
          return decoder_.add_shard(request.target.slot, std::move(shard.data));
        })));
    event_.get_callback()();
  }

  ShardReadOutcome classify_result(const Request& request, const Result<void>& result) {
    if (result) return ShardReadOutcome::Verified;
    last_error_ = fmt::format("node {}: {}", request.node_id, result.error().message);
    if (has_error_code(result, ErrorCode::NotFound) || has_error_code(result, ErrorCode::Corrupt)) {
      RECKON_COUNT_EVENT("pg_shard_missing");
      if (request.is_only_holder && !is_background_) {
        client_.local_service_.report_damage(record_.pg);
      }
      return ShardReadOutcome::Missing;
    }
    mark_holder_slow(request);
    return ShardReadOutcome::Unreachable;
  }

  // Background requests have their own connections and limits, so their delays concern no get.
  void mark_holder_slow(const Request& request) {
    if (!is_background_) client_.overdue_times_[request.node_id] = context_.scheduler.get_time();
  }

  ShardClient& client_;
  PgContext& context_;
  const CodedRecord& record_;
  bool is_background_;
  // By the index of the source in `planner_`.
  std::vector<Request> requests_;
  ShardDecoder decoder_;
  ShardReadPlanner planner_;
  std::string last_error_ = "their holders are lost";
  // Completes after each reply or hedge timeout.
  Future<> event_;
  Timer hedge_timer_{context_.scheduler};
  TaskScope tasks_;
};

Task<Result<void>> ShardClient::write_shard(PgId pg, SlotTablePointer table, Shard shard) {
  const SlotIndex slot = shard.header.slot;
  const ShardId id = shard.header.get_id();
  const NodeId node_id = table->slots.at(slot).holders.front().node_id;
  WriteShardRequest request{make_shard_target(pg, *table, slot), std::move(shard)};
  const Result<ShardAcknowledgement> reply = co_await call_holder(node_id, std::move(request));
  RECKON_CO_RETURN_IF_ERROR(reply);
  if (reply->content_hash == id.content_hash) co_return {};
  co_return make_error(ErrorCode::ConditionFailed,
                       "node {} has content_hash={:016x} as version {} of shard set {}", node_id,
                       reply->content_hash, id.version, pg.get_shard_set(slot));
}

Task<Result<ShardDecoder>> ShardClient::fetch_shards(CodedRecord record, SlotSet slots,
                                                     bool is_background) {
  if (record.table->profile != record.locator.profile) {
    co_return make_error(ErrorCode::Unavailable,
                         "version {} of pg {} has erasure code {}, but the slot table has {}",
                         record.id.version, record.pg, record.locator.profile,
                         record.table->profile);
  }
  Fetch fetch(*this, record, slots, is_background);
  co_return co_await fetch.run();
}

Task<Result<Bytes>> ShardClient::restore_shard(CodedRecord record, SlotIndex slot) {
  const Result<ShardDecoder> decoder =
      co_await fetch_shards(std::move(record), SlotSet().set(slot));
  RECKON_CO_RETURN_IF_ERROR(decoder);
  co_return decoder->read_shard(slot);
}

bool ShardClient::was_overdue(NodeId node_id) const {
  const auto overdue = overdue_times_.find(node_id);
  return overdue != overdue_times_.end() &&
         context_.scheduler.get_time() < overdue->second + kSlowHolderPeriod;
}

}  // namespace reckon
