#include "monitor/slots/slot_notifier.h"

#include "monitor/node_caller.h"

namespace reckon {
namespace {

constexpr Duration kNotificationInterval = 50ms;
constexpr size_t kMaxNotificationsPerInterval = 100;
constexpr Duration kNotificationTimeout = 2s;
constexpr Duration kNotificationRetryDelay = 1s;

}  // namespace

SlotNotifier::SlotNotifier(const MonitorContext& context) : context_(context) {
  if (context.state.get_slot_tables().get_encoded_tables().empty()) return;
  for (const NodeInfo& node : context.state.get_map()->get_nodes()) {
    enqueue_changes(node.id, {.may_omit_changes = true});
  }
}

void SlotNotifier::add_change(NodeId id, PgId pg, uint64_t version) {
  enqueue_changes(id, {.versions = {{pg, version}}});
}

void SlotNotifier::enqueue_changes(NodeId id, NotifySlotChangesRequest changes) {
  const auto [entry, is_new] = pending_requests_.try_emplace(id);
  NotifySlotChangesRequest& request = entry->second;
  for (const auto& [pg, version] : changes.versions) {
    request.versions[pg] = std::max(request.versions[pg], version);
  }
  request.may_omit_changes |= changes.may_omit_changes;
  if (is_new) pending_nodes_.push_back(id);
  if (sender_.get_task_count() == 0) sender_.spawn(send_pending_requests());
}

Task<void> SlotNotifier::send_pending_requests() {
  while (!pending_nodes_.empty()) {
    co_await sleep_for(context_.scheduler, kNotificationInterval);
    const MapPointer map = context_.state.get_map();
    size_t sent_count = 0;
    for (size_t count = pending_nodes_.size();
         count > 0 && sent_count < kMaxNotificationsPerInterval; --count) {
      const NodeId id = pending_nodes_.front();
      pending_nodes_.pop_front();
      if (map->find_node(id) == nullptr || map->get_liveness(id).is_lost) {
        pending_requests_.erase(id);
      } else if (!map->get_liveness(id).is_up || called_nodes_.contains(id)) {
        pending_nodes_.push_back(id);
      } else {
        ++sent_count;
        calls_.spawn(send_request(id));
      }
    }
  }
}

Task<void> SlotNotifier::send_request(NodeId id) {
  NotifySlotChangesRequest request = std::move(pending_requests_.extract(id).mapped());
  called_nodes_.insert(id);
  const Destination node{id, context_.state.get_map()->find_node(id)->address};
  if (!co_await call_node(context_, node, request, {kNotificationTimeout, Channel::Control})) {
    enqueue_changes(id, std::move(request));
    co_await sleep_for(context_.scheduler, kNotificationRetryDelay);
  }
  called_nodes_.erase(id);
}

}  // namespace reckon
