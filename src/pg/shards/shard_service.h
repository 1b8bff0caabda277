#pragma once

#include "pg/context/layout_check.h"
#include "pg/context/pg_context.h"
#include "protocol/shard_messages.h"

namespace reckon {

// For metrics.
struct ShardServiceStatistics {
  uint64_t read_count = 0;
  uint64_t read_bytes = 0;
  uint64_t write_count = 0;
  uint64_t written_bytes = 0;
  uint64_t erasure_count = 0;
};

// Serves the shard sets of this node's store, and drops those that it no longer holds.
class ShardService {
 public:
  explicit ShardService(PgContext& context);

  // Takes a request of protocol/shard_messages.h that has a ShardTarget.
  template <typename Request>
  Task<Result<typename Request::Reply>> serve_request(Request request) {
    RECKON_CO_RETURN_IF_ERROR(accept_target(request.target));
    const auto [counter, size_bytes] = classify_request(request);
    const AdmissionPermit permit(*counter, size_bytes);
    if (!permit.is_granted()) co_return make_overload_error(*counter);
    const PgId set = request.target.get_set();
    if constexpr (std::is_same_v<Request, ReadShardRequest>) {
      if (!check_set(set)) co_return co_await read_related_sets(std::move(request));
    }
    RECKON_CO_RETURN_IF_ERROR(check_set(set));
    Result<typename Request::Reply> reply = co_await execute_request(std::move(request));
    // A set that has split meanwhile looks empty.
    RECKON_CO_RETURN_IF_ERROR(check_set(set));
    co_return reply;
  }

  // Splits the sets whose pgs the node's map has split.
  void split_sets();

  // Drops `set` if `table` shows that another store has all its shards, and returns whether it
  // does. The monitor leader must have sent `table` to this process.
  bool drop_released_set(PgId set, const SlotTable& table);
  // Returns whether a request to this process has named `set`.
  bool has_served_set(PgId set) const;
  // Splits late sets, drops those of deleted pools, and reports newly corrupt shards.
  void run_maintenance();
  // As of the last maintenance. Placeholders count too.
  bool has_corrupt_shards() const { return !corrupt_counts_.empty(); }
  // Sends a ShardDamageNotice, unless `pg` has had one since the last maintenance.
  void report_damage(PgId pg);

  const ShardServiceStatistics& get_statistics() const { return statistics_; }

 private:
  using AdmissionClass = std::pair<AdmissionCounter*, uint64_t>;

  template <typename Request>
  void register_handler();
  // Checks that `target` names this store, and raises the drop fence of its set.
  Result<void> accept_target(const ShardTarget& target);
  Result<void> check_set(PgId set) const {
    return check_layout(*context_.map, context_.store, set);
  }
  // Serves a reader that is at the other side of a split. Never fails with NotFound or Corrupt.
  Task<Result<ReadShardRequest::Reply>> read_related_sets(ReadShardRequest request);
  void split_set(PgId set, const PoolInfo& pool);

  AdmissionClass classify_request(const auto& /*request*/) { return {&background_requests_, 0}; }
  AdmissionClass classify_request(const WriteShardRequest& request);
  AdmissionClass classify_request(const ReadShardRequest& request);
  tl::unexpected<Error> make_overload_error(const AdmissionCounter& counter) const;

  Task<Result<ShardAcknowledgement>> execute_request(WriteShardRequest request);
  Task<Result<ShardAcknowledgement>> execute_request(WritePlaceholderRequest request);
  Task<Result<ReadShardRequest::Reply>> execute_request(ReadShardRequest request);
  Task<Result<ShardScan>> execute_request(ListShardsRequest request);
  Task<Result<ShardSetContents>> execute_request(DigestShardsRequest request);
  Task<Result<EraseShardsRequest::Reply>> execute_request(EraseShardsRequest request);

  PgContext& context_;
  ShardStore& shards_;
  AdmissionCounter client_reads_{context_.options.shards.read_limits};
  AdmissionCounter background_requests_{context_.options.shards.background_limits};
  // By set, the highest table version in any request of this run.
  absl::flat_hash_map<PgId, uint64_t> drop_fences_;
  // By set, at the last maintenance. It omits the sets without a corrupt shard.
  std::map<PgId, uint64_t> corrupt_counts_;
  std::set<PgId> reported_pgs_;
  ShardServiceStatistics statistics_;
  TaskScope tasks_;
};

}  // namespace reckon
