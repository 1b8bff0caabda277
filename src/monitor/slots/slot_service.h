#pragma once

#include "monitor/slots/slot_assigner.h"
#include "monitor/slots/slot_notifier.h"
#include "monitor/state/activation_confirmer.h"

namespace reckon {

// Maintains the slot tables and answers the requests for them, on the leader. No table or version
// leaves it before its commit is confirmed against cold starts.
class SlotService {
 public:
  SlotService(const MonitorContext& context, CommitConfirmer& confirmer,
              const ReturnConfirmer& returns);

  Task<Result<ReadSlotTablesRequest::Reply>> handle_request(ReadSlotTablesRequest request);
  Task<Result<SlotTable>> handle_request(UpdateSlotTableRequest request);

 private:
  struct TableChange {
    PgId pg;
    uint64_t version = 0;
    std::vector<NodeId> released_nodes;
  };

  const SlotTableSet& get_tables() const { return context_.state.get_slot_tables(); }
  // Confirms the tables as they are at the call.
  Task<Result<void>> confirm_tables();
  Task<Result<void>> commit_update(UpdateSlotTableRequest request);
  void record_change(PgId pg, std::vector<NodeId> released_nodes = {});
  Task<void> announce_changes();

  const MonitorContext& context_;
  ActivationConfirmer confirmer_;
  // The highest SlotTableSet::get_change_count() that this leader has confirmed.
  std::optional<uint64_t> confirmed_change_count_;
  std::vector<TableChange> unannounced_changes_;
  SlotNotifier notifier_;
  TaskScope announcer_;
  SlotAssigner assigner_;
};

}  // namespace reckon
