#include "pg/scrub/scrub_service.h"

#include "pg/usage/replica_usage.h"

namespace reckon {
namespace {

template <typename T>
std::set<T> copy_first_elements(const std::set<T>& elements, size_t max_count) {
  return {elements.begin(), std::next(elements.begin(), std::min(elements.size(), max_count))};
}

void add_undecodable_objects(const PgContext& context, std::set<DamagedObject>& objects,
                             size_t max_count) {
  for (const auto& [pg, records] : context.undecodable_records) {
    for (const auto& [id, object] : records) {
      if (objects.size() >= max_count) return;
      objects.insert(object);
    }
  }
}

}  // namespace

ScrubService::ScrubService(PgContext& context, PgTable& pgs)
    : context_(context), pgs_(pgs), repairer_(context, pgs), comparer_(context, pgs) {
  Messenger& messenger = context.messenger;
  messenger.register_handler<StartScrubRequest>({Role::Admin},
                                                [this](StartScrubRequest, const auto& responder) {
                                                  context_.store.start_scrub();
                                                  responder.send_reply({});
                                                });
  messenger.register_handler<GetScrubStatusRequest>(
      {Role::Admin}, [this](GetScrubStatusRequest, const auto& responder) {
        tasks_.spawn(forward_result(build_status(), [responder](const ScrubStatus& status) {
          responder.send_reply(status);
        }));
      });
  messenger.register_handler<ListReplicaUsageRequest>(
      {Role::Admin}, [this](ListReplicaUsageRequest, const auto& responder) {
        tasks_.spawn(forward_result(list_replica_usage(context_, pgs_),
                                    [responder](const ListReplicaUsageRequest::Reply& reply) {
                                      responder.send_reply(reply);
                                    }));
      });
}

void ScrubService::run_maintenance() {
  repairer_.start_repairs();
  comparer_.start_due_comparisons();
}

DamageReport ScrubService::get_damage_report(size_t max_count) const {
  std::set<DamagedObject> irreparable_objects = repairer_.list_irreparable_objects(max_count);
  add_undecodable_objects(context_, irreparable_objects, max_count);
  return {std::move(irreparable_objects),
          copy_first_elements(comparer_.get_differing_pgs(), max_count),
          repairer_.list_disputed_objects(max_count)};
}

Task<ScrubStatus> ScrubService::build_status() {
  const StoreStatistics statistics = context_.store.get_statistics();
  ScrubStatus status{.is_running = statistics.is_scrubbing,
                     .scrub_age = statistics.scrub_age,
                     .uncompared_pg_count = comparer_.count_due_pgs(),
                     .reconciled_version_count = comparer_.get_reconciled_version_count(),
                     .corrupt_key_count = statistics.corrupt_object_count,
                     .damage = get_damage_report(ScrubStatus::kMaxListedKeyCount)};
  const auto keys =
      copy_first_elements(context_.store.get_corrupt_keys(), ScrubStatus::kMaxListedKeyCount);
  for (const auto& [pg, key] : keys) {
    status.corrupt_objects.insert(co_await identify_object(context_, pg, key));
  }
  add_undecodable_objects(context_, status.corrupt_objects, ScrubStatus::kMaxListedKeyCount);
  for (const auto& [pg, records] : context_.undecodable_records) {
    status.corrupt_key_count += records.size();
  }
  co_return status;
}

}  // namespace reckon
