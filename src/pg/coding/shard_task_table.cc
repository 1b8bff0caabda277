#include "pg/coding/shard_task_table.h"

#include <ranges>

#include "pg/coding/shard_rebuilder.h"
#include "pg/coding/shard_set_comparison.h"

namespace reckon {
namespace {

// Bounds the memory for listings. A more urgent repair does not wait for those that are running.
constexpr ptrdiff_t kMaxRepairingPgCount = 4;

template <typename Reply>
Task<void> send_result(Task<Result<Reply>> task, Responder<Reply> responder) {
  responder.send_result(co_await task);
}

}  // namespace

ShardTaskTable::ShardTaskTable(PgHost& host)
    : host_(host), context_(host.get_context()), admission_timer_(context_.scheduler) {
  context_.messenger.register_handler<ShardDamageNotice>(
      {Role::Node}, [this](const ShardDamageNotice& notice) {
        if (const auto task = tasks_.find(notice.pg); task != tasks_.end()) {
          task->second.record_damage();
        }
      });
  context_.messenger.register_handler<SurveySlotsRequest>(
      {Role::Monitor, Role::Node},
      [this](const SurveySlotsRequest& request, const auto& responder) {
        responder.send_reply(survey_slots(request));
      });
  context_.messenger.register_handler<StrayShardSetNotice>(
      {Role::Node}, [this](const StrayShardSetNotice& notice) {
        if (const auto task = tasks_.find(notice.pg); task != tasks_.end()) {
          task->second.add_stray_holder(notice.slot, notice.holder);
        }
      });
  context_.messenger.register_handler<CompareShardSetsRequest>(
      {Role::Monitor}, [this](CompareShardSetsRequest request, auto responder) {
        requests_.spawn(
            send_result(compare_shard_sets(context_, host_.get_shard_client(), std::move(request)),
                        std::move(responder)));
      });
  context_.messenger.register_handler<RebuildShardsRequest>(
      {Role::Node}, [this](RebuildShardsRequest request, auto responder) {
        requests_.spawn(
            send_result(rebuild_shards(context_, host_.get_shard_client(), std::move(request),
                                       context_.options.transfer_timeout / 2),
                        std::move(responder)));
      });
  maintenance_task_.spawn(run_maintenance());
}

Task<void> ShardTaskTable::run_maintenance() {
  while (true) {
    co_await sleep_for(context_.scheduler, context_.options.maintenance_interval);
    maintain_tasks();
    admit_repairs();
  }
}

void ShardTaskTable::maintain_tasks() {
  std::erase_if(tasks_, [this](const auto& entry) {
    const Pg* const pg = host_.find_pg(entry.first);
    const PoolInfo* const pool = context_.map->find_pool(entry.first.pool);
    return pg == nullptr || !pg->is_member() || pool == nullptr || !pool->coding;
  });
  const auto is_coded = [](const PoolInfo& pool) { return pool.coding.has_value(); };
  if (std::ranges::none_of(context_.map->get_pools(), is_coded)) return;
  for (const PgId pg : context_.store.list_pgs()) {
    const PoolInfo* const pool = context_.map->find_pool(pg.pool);
    if (pool == nullptr || !pool->coding || !host_.is_primary(pg)) continue;
    tasks_.try_emplace(pg, host_, pg,
                       [this] { admission_timer_.start(0s, [this] { admit_repairs(); }); });
  }
  for (auto& [pg, task] : tasks_) task.run_maintenance(*context_.map->find_pool(pg.pool)->coding);
}

void ShardTaskTable::admit_repairs() {
  std::multiset<size_t> running_priorities;
  std::multimap<size_t, ShardTask*> waiting_tasks;
  for (ShardTask& task : std::views::values(tasks_)) {
    if (task.is_repairing()) running_priorities.insert(task.get_repair_priority());
    if (task.is_waiting_for_repair()) waiting_tasks.emplace(task.get_repair_priority(), &task);
  }
  for (const auto& [priority, task] : waiting_tasks) {
    const auto end = running_priorities.upper_bound(priority);
    if (std::distance(running_priorities.begin(), end) >= kMaxRepairingPgCount) break;
    running_priorities.insert(priority);
    task->start_repair();
  }
}

SurveySlotsRequest::Reply ShardTaskTable::survey_slots(const SurveySlotsRequest& request) {
  SurveySlotsRequest::Reply surveys;
  for (const PgId pg : request.pgs) {
    const auto task = tasks_.find(pg);
    if (task == tasks_.end()) continue;
    if (std::optional<SlotSurvey> survey = task->second.survey_slots()) surveys[pg] = *survey;
  }
  return surveys;
}

}  // namespace reckon
