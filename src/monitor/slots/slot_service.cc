#include "monitor/slots/slot_service.h"

namespace reckon {

SlotService::SlotService(const MonitorContext& context, CommitConfirmer& confirmer,
                         const ReturnConfirmer& returns)
    : context_(context),
      confirmer_(confirmer, returns),
      notifier_(context),
      assigner_(context, [this](PgId pg) { record_change(pg); }) {}

Task<Result<ReadSlotTablesRequest::Reply>> SlotService::handle_request(
    ReadSlotTablesRequest request) {
  // A store that has restarted would drop a shard set on the old table of a deposed leader.
  RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  ReadSlotTablesRequest::Reply tables;
  for (const auto& [pg, known_version] : request.known_versions) {
    const SlotTable* const table = get_tables().find_table(pg);
    if (table != nullptr && table->version != known_version) tables.emplace(pg, *table);
  }
  if (!tables.empty()) RECKON_CO_RETURN_IF_ERROR(co_await confirm_tables());
  co_return tables;
}

Task<Result<SlotTable>> SlotService::handle_request(UpdateSlotTableRequest request) {
  RECKON_CO_RETURN_IF_ERROR(co_await commit_update(request));
  const SlotTable* const table = get_tables().find_table(request.pg);
  if (table == nullptr || table->version <= request.update.base_version) {
    co_return get_tables().compute_update(request, context_.state.get_pg_records());
  }
  SlotTable reply = *table;
  RECKON_CO_RETURN_IF_ERROR(co_await confirm_tables());
  co_return reply;
}

// Succeeds only once the update has committed, or can no longer take effect.
Task<Result<void>> SlotService::commit_update(UpdateSlotTableRequest request) {
  const PgId pg = request.pg;
  if (!get_tables().compute_update(request, context_.state.get_pg_records())) {
    // A deposed leader may lack the activation or the table that the update is for.
    RECKON_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
    if (!get_tables().compute_update(request, context_.state.get_pg_records())) co_return {};
  }
  std::vector<NodeId> released_nodes;
  for (const SlotIndex index : request.update.verified_slots) {
    for (const SlotHolder& holder :
         std::span(get_tables().find_table(pg)->slots[index].holders).subspan(1)) {
      released_nodes.push_back(holder.node_id);
    }
  }
  RECKON_CO_RETURN_IF_ERROR(co_await context_.commit_command(std::move(request)));
  record_change(pg, std::move(released_nodes));
  assigner_.reassign_pg(pg);
  co_return {};
}

Task<Result<void>> SlotService::confirm_tables() {
  const uint64_t change_count = get_tables().get_change_count();
  if (confirmed_change_count_ == change_count) co_return {};
  RECKON_CO_RETURN_IF_ERROR(co_await confirmer_.confirm_commits());
  confirmed_change_count_ = std::max(confirmed_change_count_.value_or(0), change_count);
  co_return {};
}

void SlotService::record_change(PgId pg, std::vector<NodeId> released_nodes) {
  const SlotTable* const table = get_tables().find_table(pg);
  if (table == nullptr) return;
  unannounced_changes_.push_back({pg, table->version, std::move(released_nodes)});
  if (announcer_.get_task_count() == 0) announcer_.spawn(announce_changes());
}

Task<void> SlotService::announce_changes() {
  while (!unannounced_changes_.empty()) {
    co_await wait_for_iteration_end(context_.scheduler);
    const std::vector<TableChange> changes = std::exchange(unannounced_changes_, {});
    while (!co_await confirm_tables()) {
      co_await sleep_for(context_.scheduler, context_.options.confirmation_timeout);
    }
    for (const auto& [changed_pg, version, released_nodes] : changes) {
      for (const PgId pg : list_current_pgs(*context_.state.get_map(), changed_pg)) {
        const PgRecord& record = *context_.state.get_pg_records().find_record(pg);
        for (const Member& member : record.writable.members) {
          notifier_.add_change(member.node_id, pg, version);
        }
        for (const NodeId id : released_nodes) notifier_.add_change(id, pg, version);
      }
    }
  }
}

}  // namespace reckon
