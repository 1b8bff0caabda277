#include "simulation/checks/history.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "client/key_lister.h"

namespace reckon::simulation {
namespace {

Bytes generate_value(uint64_t value_id, size_t size_bytes) {
  return Bytes::create(size_bytes, [&](char* data) {
    std::generate_n(data, size_bytes, std::minstd_rand(value_id));
  });
}

Metadata make_metadata(const std::string& tag) { return {{"value-id", tag}}; }

Outcome get_outcome(const Error& error) {
  switch (error.code) {
    case ErrorCode::NotFound:
      return Outcome::NotFound;
    case ErrorCode::ConditionFailed:
      return Outcome::ConditionFailed;
    case ErrorCode::OutcomeUnknown:
      return Outcome::Unknown;
    case ErrorCode::Unavailable:
    case ErrorCode::NoSpace:
    case ErrorCode::PoolNotFound:
    case ErrorCode::ObjectChanged:
      return Outcome::Refused;
    default:
      RECKON_ASSERT(false, "a client returned {}: {}", get_error_name(error.code), error.message);
  }
}

Result<ObjectStat> convert_read_reply(const Result<ReadRequest::Reply>& reply,
                                      uint64_t version_floor) {
  if (!reply || reply->header.error) {
    return make_error(ErrorCode::Unavailable, "{}",
                      (reply ? *reply->header.error : reply.error()).message);
  }
  const ObjectInfo& info = reply->body.info;
  if (!info.exists()) return make_error(ErrorCode::NotFound, "the node has no such key");
  return ObjectStat{
      .version = version_floor + info.sequence, .size_bytes = info.size_bytes, .tag = info.tag};
}

bool is_covered(std::string_view key, const ListOptions& options, const ListPage& page) {
  return key.starts_with(options.prefix) && key > options.start_after &&
         (!page.next_start_after || key <= *page.next_start_after) &&
         std::ranges::none_of(page.common_prefixes,
                              [&](const std::string& prefix) { return key.starts_with(prefix); });
}

template <ChangeRequest Request>
Task<Result<typename Request::Reply>> repeat_until_decided(SimulatedCluster& cluster,
                                                           Request request) {
  while (request.origin.id == ChangeId{}) {
    request.origin.id = (co_await cluster.call_admin(BeginChangeRequest{})).value_or(ChangeId{});
  }
  while (true) {
    auto reply = co_await cluster.call_admin(request);
    if (!has_error_code(reply, ErrorCode::OutcomeUnknown) &&
        !has_error_code(reply, ErrorCode::Overloaded)) {
      co_return reply;
    }
    co_await sleep_for(cluster.get_admin_process(), 10ms);
  }
}

}  // namespace

Future<Result<Version>> History::put_object(SimulatedClient& client, const ObjectName& name,
                                            size_t size_bytes, PutOptions options) {
  const uint64_t value_id = values_.size();
  values_.push_back(generate_value(value_id, size_bytes));
  options.tag = std::to_string(value_id);
  options.metadata = make_metadata(options.tag);
  const Operation operation{OperationKind::Put, value_id, options.if_absent, options.if_version};
  Future<Result<Version>> result;
  client.get_core().put(name.pool, name.key, values_.back(), options,
                        begin_mutation(name, operation, result));
  return result;
}

Future<Result<Version>> History::remove_object(SimulatedClient& client, const ObjectName& name,
                                               const RemoveOptions& options) {
  const Operation operation{.kind = OperationKind::Remove, .if_version = options.if_version};
  Future<Result<Version>> result;
  client.get_core().remove(name.pool, name.key, options, begin_mutation(name, operation, result));
  return result;
}

Future<Result<Object>> History::get_object(SimulatedClient& client, const ObjectName& name,
                                           const GetOptions& options) {
  Operation& read = begin_operation(name, {});
  Future<Result<Object>> result;
  client.get_core().get(name.pool, name.key, options, [=, this, &read](Result<Object> object) {
    if (object) {
      record_stat(read, object->stat);
      const Bytes expected =
          values_[read.value_id].slice(options.offset, options.length.value_or(SIZE_MAX));
      RECKON_ASSERT(
          object->data == expected && object->stat.metadata == make_metadata(object->stat.tag),
          "P4: version {} of key {} has the wrong content", read.version, name.key);
    }
    finish_operation(name, read, object);
    result.get_callback()(std::move(object));
  });
  return result;
}

Future<Result<ObjectStat>> History::stat_object(SimulatedClient& client, const ObjectName& name,
                                                const StatOptions& options) {
  Future<Result<ObjectStat>> result;
  Operation& read = begin_operation(name, {});
  client.get_core().stat(name.pool, name.key, options, [=, this, &read](Result<ObjectStat> stat) {
    result.get_callback()(finish_stat(name, read, std::move(stat)));
  });
  return result;
}

Future<Result<ObjectStat>> History::stat_object_at_node(SimulatedProcess& sender,
                                                        const ClusterMap& map,
                                                        const SimulatedNode& node,
                                                        const ObjectName& name) {
  const uint64_t version_floor = map.find_pool(name.pool)->version_floor;
  const ReadRequest request{
      {map.get_stamp()}, map.find_pool(name.pool)->id, make_object_key(name.key), {.length = 0}};
  Future<Result<ObjectStat>> result;
  Operation& read = begin_operation(name, {});
  sender.get_messenger().call(
      node.get_destination(), request, {}, [=, this, &read](const auto& reply) {
        result.get_callback()(finish_stat(name, read, convert_read_reply(reply, version_floor)));
      });
  return result;
}

Future<Result<ListPage>> History::list_objects(SimulatedClient& client, const std::string& pool,
                                               const ListOptions& options) {
  const Duration start_time = events_.get_time();
  Future<Result<ListPage>> result;
  const auto on_done = [=, this](Result<ListPage> page) {
    if (page) {
      record_page(pool, options, *page, start_time);
    } else if (page.error().code == ErrorCode::PoolNotFound) {
      check_pool_absence(pool, start_time);
      record_page(pool, options, {}, start_time);
    } else {
      RECKON_ASSERT(get_outcome(page.error()) == Outcome::Refused, "{}", page.error().message);
    }
    result.get_callback()(std::move(page));
  };
  client.get_tasks().spawn(
      forward_result(reckon::list_objects(client.get_core().get_router(), pool, options), on_done));
  return result;
}

Task<Result<PoolInfo>> History::create_pool(SimulatedCluster& cluster, CreatePoolRequest request) {
  const Result<PoolInfo> pool = co_await repeat_until_decided(cluster, std::move(request));
  if (pool) existence_times_[pool->name] = events_.get_time();
  co_return pool;
}

Task<Result<Epoch>> History::delete_pool(SimulatedCluster& cluster, PoolInfo pool,
                                         bool deletes_objects) {
  existence_times_.erase(pool.name);
  const Duration start_time = events_.get_time();
  const Result<Epoch> epoch =
      co_await repeat_until_decided(cluster, DeletePoolRequest{pool.id, deletes_objects});
  if (epoch) {
    deletion_epochs_[start_time] = *epoch;
    pool_deletions_.emplace(
        pool.name, Operation{.kind = deletes_objects ? OperationKind::Clear : OperationKind::Read,
                             .outcome = deletes_objects ? Outcome::Ok : Outcome::NotFound,
                             .start_time = start_time,
                             .end_time = events_.get_time()});
  } else if (epoch.error().code != ErrorCode::PoolNotFound) {
    existence_times_[pool.name] = events_.get_time();
  }
  co_return epoch;
}

void History::record_lost_epochs(Epoch epoch) {
  last_kept_epoch_ = epoch;
  rebuild_time_ = events_.get_time();
}

void History::check_pool_absence(const std::string& pool, Duration start_time) const {
  const auto existence = existence_times_.find(pool);
  RECKON_ASSERT(existence == existence_times_.end() || existence->second > start_time,
                "P4: an operation that began at {:.6f} s did not find pool {}", start_time / 1.0s,
                pool);
}

std::vector<ObjectName> History::list_names() const {
  std::vector<ObjectName> names;
  names.reserve(operations_.size());
  for (const auto& [name, operations] : operations_) names.push_back(name);
  return names;
}

size_t History::count_operations(Outcome outcome) const {
  size_t count = 0;
  for (const auto& [name, operations] : operations_) {
    count += std::ranges::count(operations, outcome, &Operation::outcome);
  }
  return count;
}

std::vector<std::vector<Operation>> History::list_key_histories(const ObjectName& name) const {
  std::vector operations(operations_.at(name).begin(), operations_.at(name).end());
  Duration lost_deletion_time = Duration::max();
  for (const auto& [pool, deletion] : pool_deletions_) {
    if (pool != name.pool) continue;
    operations.push_back(deletion);
    if (deletion_epochs_.at(deletion.start_time) > last_kept_epoch_) {
      lost_deletion_time = std::min(lost_deletion_time, deletion.start_time);
    }
  }
  if (lost_deletion_time > rebuild_time_) return {operations};

  std::vector before = operations;
  std::erase_if(before, [&](const Operation& operation) {
    const bool has_no_effect =
        operation.kind == OperationKind::Read || operation.outcome == Outcome::ConditionFailed;
    return (has_no_effect ? operation.end_time : operation.start_time) > rebuild_time_;
  });
  // Afterwards, only the deletion and the results that found the key absent no longer count.
  std::erase_if(operations, [&](const Operation& operation) {
    return operation.end_time >= lost_deletion_time && operation.start_time <= rebuild_time_ &&
           (operation.kind == OperationKind::Clear || operation.outcome == Outcome::NotFound);
  });
  return {before, operations};
}

void History::check_operations() const {
  for (const ObjectName& name : list_names()) {
    for (const std::vector<Operation>& operations : list_key_histories(name)) {
      const Result<void> result = check_linearizability(operations);
      if (result) continue;
      for (const Operation& operation : operations) {
        spdlog::error("{}", describe_operation(operation));
      }
      RECKON_ASSERT(result, "P4: key {}/{}: {}", name.pool, name.key, result.error().message);
    }
  }
}

Operation& History::begin_operation(const ObjectName& name, Operation operation) {
  operation.start_time = events_.get_time();
  return operations_[name].emplace_back(operation);
}

Callback<Result<Version>> History::begin_mutation(const ObjectName& name,
                                                  const Operation& operation,
                                                  const Future<Result<Version>>& result) {
  return
      [this, name, result, &mutation = begin_operation(name, operation)](Result<Version> version) {
        mutation.version = version.value_or(0);
        finish_operation(name, mutation, version);
        result.get_callback()(std::move(version));
      };
}

Result<ObjectStat> History::finish_stat(const ObjectName& name, Operation& read,
                                        Result<ObjectStat> stat) {
  if (stat) record_stat(read, *stat);
  finish_operation(name, read, stat);
  return stat;
}

template <typename T>
void History::finish_operation(const ObjectName& name, Operation& operation,
                               const Result<T>& result) {
  operation.outcome = result ? Outcome::Ok : get_outcome(result.error());
  operation.end_time = events_.get_time();
  if (has_error_code(result, ErrorCode::PoolNotFound)) {
    check_pool_absence(name.pool, operation.start_time);
    operations_[name].push_back({.outcome = Outcome::NotFound,
                                 .start_time = operation.start_time,
                                 .end_time = operation.end_time});
  }
  if (spdlog::should_log(spdlog::level::debug)) {
    spdlog::debug("{}/{} {} {}", name.pool, name.key, describe_operation(operation),
                  result ? "" : result.error().message);
  }
}

void History::record_stat(Operation& read, const ObjectStat& stat) const {
  read.version = stat.version;
  const bool is_known_value =
      absl::SimpleAtoi(stat.tag, &read.value_id) && read.value_id < values_.size();
  RECKON_ASSERT(is_known_value && stat.size_bytes == values_[read.value_id].size(),
                "P4: no put wrote an object with tag={} and size_bytes={}", stat.tag,
                stat.size_bytes);
}

void History::record_page(const std::string& pool, const ListOptions& options, const ListPage& page,
                          Duration start_time) {
  auto listed = page.objects.begin();
  for (auto& [name, operations] : operations_) {
    if (name.pool != pool || !is_covered(name.key, options, page)) continue;
    Operation read{
        .outcome = Outcome::NotFound, .start_time = start_time, .end_time = events_.get_time()};
    if (listed != page.objects.end() && listed->key == name.key) {
      read.outcome = Outcome::Ok;
      record_stat(read, listed++->stat);
    }
    operations.push_back(read);
  }
  RECKON_ASSERT(listed == page.objects.end(), "a listing has key {} out of order or out of range",
                listed->key);
  spdlog::debug("{} [{:.6f}] list: {} objects", pool, start_time / 1.0s, page.objects.size());
}

}  // namespace reckon::simulation
