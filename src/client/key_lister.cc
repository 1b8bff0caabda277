#include "client/key_lister.h"

#include "client/list_round.h"
#include "client/object_requests.h"
#include "client/version_floor.h"
#include "common/event_counter.h"
#include "protocol/object_settings.h"

namespace reckon {
namespace {

// Once nodes repeat each other's common prefixes, this many are asked first, so that the others can
// omit what those returned. Each round then asks kRequestLimitGrowth times as many.
constexpr size_t kFirstRequestLimit = 8;
constexpr size_t kRequestLimitGrowth = 16;
// A member that has restarted or is recovering passes tombstones one by one, which the others can
// skip. So after this many consecutive batches without a key, its pgs try their next member, once.
constexpr uint32_t kMaxEmptyBatchCount = 2;

// Merges one page from the members of all pgs, in rounds of parallel requests. Each pg is in
// exactly one cursor until it can no longer contribute to the page.
class PageBuilder final : private ListRound::Delegate {
 public:
  PageBuilder(RequestRouter& router, KeyQuery query, const RetrySchedule& schedule, PoolId pool)
      : router_(router),
        session_(router.get_session()),
        context_(router.get_context()),
        query_(std::move(query)),
        schedule_(schedule),
        pool_(pool),
        request_timeout_(context_.options.list_timeout) {}

  Task<Result<std::vector<KeyEntry>>> build_page(std::vector<uint32_t> pg_indexes) {
    pg_count_ = pg_indexes.size();
    cursors_.push_back({std::move(pg_indexes), query_.range.start_key});
    while (!cursors_.empty()) {
      if (schedule_.has_expired()) co_return tl::unexpected(schedule_.make_timeout_error(error_));
      error_.reset();
      follow_splits();
      ListRound round(context_.scheduler, *this);
      start_requests(round);
      for (ListRound::Call& call : co_await round.wait_for_results(get_hedge_delay())) {
        if (Result<ListResult>& result = *call.result; result) {
          merge_result(std::move(call.cursor), std::move(*result));
        } else {
          retry_cursor(std::move(call.cursor), result.error());
        }
      }
      if (const std::optional<Error> error = find_final_error()) {
        co_return tl::unexpected(make_public_error(*error));
      }
      prune_cursors();
      if (!query_.lists_uploads) reassign_slow_cursors();
      update_request_limit();
      if (!error_) {
        // A page may have to pass millions of tombstones, and a new call would start again.
        schedule_.restart_timeout();
        continue;
      }
      RECKON_COUNT_EVENT("client_list_retry");
      if (error_->code == ErrorCode::Timeout)
        request_timeout_ = schedule_.double_timeout(request_timeout_);
      session_.map_tracker.poll_once(schedule_.get_start_time());
      co_await sleep_for(context_.scheduler, schedule_.get_next_delay());
    }
    std::vector<KeyEntry> page;
    page.reserve(entries_.size());
    for (auto& [name, entry] : entries_) page.push_back(std::move(entry));
    co_return page;
  }

 private:
  using Cursor = ListCursor;

  // Replaces each pg that the map lacks by those that have its keys, at the same position. After a
  // monitor cold start that may be its parent, whose keys are then merged twice.
  void follow_splits() {
    const PoolInfo* const pool = session_.get_map().find_pool(pool_);
    if (pool == nullptr) return;
    const auto is_in_map = [&](uint32_t index) { return has_pg(*pool, {pool_, index}); };
    for (Cursor& cursor : cursors_) {
      if (std::ranges::all_of(cursor.pg_indexes, is_in_map)) continue;
      RECKON_COUNT_EVENT("client_list_cursor_split");
      std::set<uint32_t> pg_indexes;
      for (const uint32_t index : cursor.pg_indexes) {
        for (const PgId pg : list_overlapping_pgs(*pool, {pool_, index})) {
          if (!query_.key_hash || pg == get_pg(*pool, *query_.key_hash)) {
            pg_indexes.insert(pg.index);
          }
        }
      }
      cursor.pg_indexes.assign(pg_indexes.begin(), pg_indexes.end());
      if (!query_.key_hash) pg_count_ = get_pg_count(*pool);
    }
  }

  void start_requests(ListRound& round) {
    message_ = make_round_message();
    // The cursors that are ahead stay ahead.
    if (request_limit_) std::ranges::sort(cursors_, std::greater(), &Cursor::next_key);
    for (Cursor& cursor : std::exchange(cursors_, {})) {
      if (request_limit_ && round.get_request_count() >= *request_limit_) {
        cursors_.push_back(std::move(cursor));
        continue;
      }
      for (auto& [node, pg_indexes] : assign_pgs(cursor)) {
        Cursor part{std::move(pg_indexes), cursor.next_key, cursor.failure_count,
                    cursor.batch_count, cursor.empty_batch_count};
        if (node) {
          round.start_request(*node, std::move(part));
        } else {
          retry_cursor(std::move(part), {ErrorCode::Unavailable, "no storage node is up"});
        }
      }
    }
  }

  ListRound::Assignment assign_pgs(const Cursor& cursor) override {
    const RoutingMap& map = *session_.map_tracker.get_routing_map();
    const PoolInfo* const pool = map.get_map()->find_pool(pool_);
    // A node keeps a directory of the uploads of each pg that it is asked for.
    const bool has_plan = pool != nullptr && !query_.key_hash && !query_.lists_uploads;
    const ListPlan* const plan =
        has_plan ? &map.get_list_plan(*pool, context_.options.zone, session_.client_id) : nullptr;
    const MonotonicTime time = context_.scheduler.get_time();
    NodeHealth& health = context_.node_health;
    ListRound::Assignment assignment;
    const auto assign_each = [&](const std::vector<uint32_t>& pg_indexes) {
      for (const uint32_t pg_index : pg_indexes) {
        const PgId pg{pool_, pg_index};
        const std::optional<uint32_t> ordinal = plan ? find_pg_ordinal(*pool, pg) : std::nullopt;
        const ReplicaSet members = map.get_read_order(pg, ordinal ? plan->selectors[*ordinal] : 0);
        std::optional<NodeId> node;
        for (size_t index = 0; index < members.size(); ++index) {
          node = members[(cursor.failure_count + index) % members.size()];
          if (health.try_select_node(*node, time)) break;
        }
        std::vector<uint32_t>& assigned = assignment[node];
        assigned.insert(std::ranges::upper_bound(assigned, pg_index), pg_index);
      }
    };
    if (!plan || cursor.failure_count > 0 || cursor.pg_indexes.size() != plan->selectors.size()) {
      assign_each(cursor.pg_indexes);
      return assignment;
    }
    std::vector<uint32_t> other_indexes = plan->unassigned_pg_indexes;
    for (const auto& [node, pg_indexes] : plan->pgs_by_node) {
      if (!health.is_silent(node) && health.try_select_node(node, time)) {
        assignment.emplace_hint(assignment.end(), node, pg_indexes);
      } else {
        other_indexes.insert(other_indexes.end(), pg_indexes.begin(), pg_indexes.end());
      }
    }
    assign_each(other_indexes);
    return assignment;
  }

  // Keys are spread uniformly over pgs, so the cursor's share of the page is close to a Poisson
  // variable. Three standard deviations above its mean are nearly always enough.
  uint32_t get_batch_size(const Cursor& cursor) const {
    if (request_limit_) return query_.max_entry_count;
    const auto page_size = static_cast<double>(query_.max_entry_count);
    const double mean = page_size * cursor.pg_indexes.size() / pg_count_;
    return std::min(page_size,
                    (mean + 3 * std::sqrt(mean) + 2) * std::exp2(2 * cursor.batch_count));
  }

  // Returns what the requests of one round have in common.
  ListRequest make_round_message() const {
    ListRequest message{
        .pool = pool_, .range = query_.range, .lists_uploads = query_.lists_uploads};
    if (entries_.size() == query_.max_entry_count) message.end_key = entries_.rbegin()->first;
    std::vector<std::string_view> prefixes;
    for (const auto& [name, entry] : entries_) {
      if (query_.range.find_common_prefix(name)) prefixes.push_back(name);
    }
    message.known_prefixes =
        FingerprintSet::from_strings(prefixes, context_.scheduler.generate_random());
    return message;
  }

  void send_request(NodeId node, const Cursor& cursor,
                    Callback<Result<ListResult>> on_done) override {
    ListRequest request = message_;
    request.pg_indexes = cursor.pg_indexes;
    request.range.start_key = cursor.next_key;
    request.max_entry_count = get_batch_size(cursor);
    const Duration reassignment_delay =
        cursor.failure_count == 0 ? 0s : context_.options.list_timeout;
    router_.send_listing(node, std::move(request),
                         {.timeout = schedule_.get_remaining_time(),
                          .silence_timeout = request_timeout_,
                          .error_timeout = reassignment_delay},
                         std::move(on_done));
  }

  Duration get_hedge_delay() const {
    return std::max(context_.options.list_hedge_delay,
                    context_.get_window(Channel::Data).get_timeout(RequestKind::Read, false));
  }

  void merge_result(Cursor cursor, ListResult result) {
    if (!std::ranges::is_sorted(result.pg_indexes) ||
        !std::ranges::includes(cursor.pg_indexes, result.pg_indexes)) {
      return retry_cursor(std::move(cursor), {ErrorCode::ProtocolError,
                                              "the reply repeats a pg or has an unrequested one"});
    }
    for (KeyEntry& entry : result.batch.entries) {
      std::string name(query_.range.find_common_prefix(entry.key).value_or(entry.key));
      if (!entries_.try_emplace(std::move(name), std::move(entry)).second) ++duplicate_count_;
      if (entries_.size() > query_.max_entry_count) entries_.erase(std::prev(entries_.end()));
    }
    std::vector<uint32_t> uncovered_pg_indexes;
    std::ranges::set_difference(cursor.pg_indexes, result.pg_indexes,
                                std::back_inserter(uncovered_pg_indexes));
    if (result.batch.next_key && !result.pg_indexes.empty()) {
      cursors_.push_back({std::move(result.pg_indexes), std::move(*result.batch.next_key),
                          cursor.failure_count, cursor.batch_count + 1,
                          result.batch.entries.empty() ? cursor.empty_batch_count + 1 : 0});
    }
    if (uncovered_pg_indexes.empty()) return;
    cursor.pg_indexes = std::move(uncovered_pg_indexes);
    retry_cursor(std::move(cursor), {ErrorCode::Unavailable, "it is peering or lacks a holder"});
  }

  void retry_cursor(Cursor cursor, const Error& error) {
    // Such an error names its pg, and ends the listing whatever follows.
    if (error.code == ErrorCode::PgLost) error_ = error;
    if (error_ && error_->code == ErrorCode::PgLost) return;
    error_ = {error.code, fmt::format("cannot list pg {}: {}",
                                      PgId{pool_, cursor.pg_indexes.front()}, error.message)};
    ++cursor.failure_count;
    cursors_.push_back(std::move(cursor));
  }

  std::optional<Error> find_final_error() const {
    const MapTracker& map_tracker = session_.map_tracker;
    if (map_tracker.get_fatal_error()) return map_tracker.get_fatal_error();
    if (map_tracker.get_routing_map()->get_map()->find_pool(pool_) == nullptr) {
      return Error{ErrorCode::PoolNotFound, fmt::format("the pool with id {} was deleted", pool_)};
    }
    return error_ && schedule_.is_permanent_error(*error_) ? error_ : std::nullopt;
  }

  // Moves cursors past the common prefixes that are known, and drops those past a full page.
  void prune_cursors() {
    for (Cursor& cursor : cursors_) {
      const auto common_prefix = query_.range.find_common_prefix(cursor.next_key);
      if (common_prefix && entries_.contains(*common_prefix)) {
        cursor.next_key = get_prefix_end(*common_prefix);
      }
    }
    if (entries_.size() < query_.max_entry_count) return;
    const std::string& last_name = entries_.rbegin()->first;
    std::erase_if(cursors_, [&](const Cursor& cursor) { return cursor.next_key >= last_name; });
  }

  // Merges them into one cursor, so that a node gets one request for all of their pgs.
  void reassign_slow_cursors() {
    const auto is_slow = [](const Cursor& cursor) {
      return cursor.failure_count == 0 && cursor.empty_batch_count >= kMaxEmptyBatchCount;
    };
    Cursor merged{.failure_count = 1};
    for (const Cursor& cursor : cursors_) {
      if (!is_slow(cursor)) continue;
      merged.next_key =
          merged.pg_indexes.empty() ? cursor.next_key : std::min(merged.next_key, cursor.next_key);
      std::ranges::copy(cursor.pg_indexes, std::back_inserter(merged.pg_indexes));
    }
    if (std::erase_if(cursors_, is_slow) == 0) return;
    std::ranges::sort(merged.pg_indexes);
    merged.pg_indexes.erase(std::ranges::unique(merged.pg_indexes).begin(),
                            merged.pg_indexes.end());
    cursors_.push_back(std::move(merged));
  }

  void update_request_limit() {
    if (request_limit_) {
      request_limit_ = std::min(*request_limit_ * kRequestLimitGrowth, pg_count_);
    } else if (duplicate_count_ > entries_.size()) {
      RECKON_COUNT_EVENT("client_list_requests_limited");
      request_limit_ = kFirstRequestLimit;
    }
  }

  RequestRouter& router_;
  ClientSession& session_;
  ClientContext& context_;
  const KeyQuery query_;
  RetrySchedule schedule_;
  const PoolId pool_;
  Duration request_timeout_;
  size_t pg_count_ = 0;
  std::vector<Cursor> cursors_;
  // The result of make_round_message().
  ListRequest message_;
  // The lowest entries so far, by common prefix or else by key.
  std::map<std::string, KeyEntry, std::less<>> entries_;
  // The received entries whose common prefix was already in `entries_`.
  size_t duplicate_count_ = 0;
  // The most requests in the next round; see kFirstRequestLimit.
  std::optional<size_t> request_limit_;
  // The last failure in the current round.
  std::optional<Error> error_;
};

Result<void> validate_list_options(const ListOptions& options) {
  if (options.limit < 1 || options.limit > kMaxListLimit) {
    return make_error(ErrorCode::InvalidArgument, "limit is {}; it must be from 1 to {}",
                      options.limit, kMaxListLimit);
  }
  if (std::max({options.prefix.size(), options.delimiter.size(), options.start_after.size()}) >
      kMaxNameSize) {
    return make_error(ErrorCode::InvalidArgument,
                      "prefix, delimiter and start_after must each have at most {} bytes",
                      kMaxNameSize);
  }
  return {};
}

}  // namespace

Task<Result<std::vector<KeyEntry>>> list_keys(RequestRouter& router, KeyQuery query,
                                              Duration timeout) {
  const RetrySchedule schedule(router.get_context(), timeout);
  while (true) {
    const Result<PoolInfo> pool =
        co_await router.get_session().map_tracker.wait_for_pool(query.pool, schedule);
    RECKON_CO_RETURN_IF_ERROR(pool);
    std::vector<uint32_t> pg_indexes;
    if (query.key_hash) {
      pg_indexes.push_back(get_pg(*pool, *query.key_hash).index);
    } else {
      for (const PgId pg : list_pg_ids(*pool)) pg_indexes.push_back(pg.index);
      // During a doubling, the order of the ids is not that of the hashes.
      std::ranges::sort(pg_indexes);
    }
    PageBuilder builder(router, query, schedule, pool->id);
    Result<std::vector<KeyEntry>> page = co_await builder.build_page(std::move(pg_indexes));
    if (page) {
      for (KeyEntry& entry : *page) add_version_floor(entry.info, pool->version_floor);
    }
    // If the pool was deleted, its name may now belong to another one.
    if (!has_error_code(page, ErrorCode::PoolNotFound)) co_return page;
  }
}

Task<Result<ListPage>> list_objects_with_storage_classes(RequestRouter& router, std::string pool,
                                                         ListOptions options) {
  RECKON_CO_RETURN_IF_ERROR(validate_list_options(options));
  KeyRange range{.prefix = make_object_key(options.prefix), .delimiter = options.delimiter};
  range.start_key =
      std::max(range.prefix, range.get_next_start_key(make_object_key(options.start_after)));
  // The extra entry shows whether another page follows.
  Result<std::vector<KeyEntry>> entries =
      co_await list_keys(router, {std::move(pool), range, options.limit + 1}, options.timeout);
  RECKON_CO_RETURN_IF_ERROR(entries);
  const bool has_next_page = entries->size() > options.limit;
  if (has_next_page) entries->pop_back();

  ListPage page;
  for (KeyEntry& entry : *entries) {
    const std::optional<std::string_view> common_prefix = range.find_common_prefix(entry.key);
    std::string name(common_prefix.value_or(entry.key).substr(1));
    if (has_next_page) page.next_start_after = name;
    if (common_prefix) {
      page.common_prefixes.push_back(std::move(name));
    } else {
      std::string storage_class = std::move(entry.info.storage_class);
      page.objects.push_back({std::move(name), make_object_stat(std::move(entry.info))});
      if (storage_class.empty()) continue;
      page.objects.back().stat.metadata[kStorageClassName] = std::move(storage_class);
    }
  }
  co_return page;
}

Task<Result<ListPage>> list_objects(RequestRouter& router, std::string pool, ListOptions options) {
  Result<ListPage> page =
      co_await list_objects_with_storage_classes(router, std::move(pool), std::move(options));
  RECKON_CO_RETURN_IF_ERROR(page);
  for (ListedObject& object : page->objects) object.stat.metadata.clear();
  co_return page;
}

}  // namespace reckon
