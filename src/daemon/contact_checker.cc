#include "daemon/contact_checker.h"

namespace reckon {
namespace {

constexpr Duration kContactCheckInterval = 250ms;
constexpr Duration kMaxContactAge = 10s;

}  // namespace

ContactChecker::ContactChecker(Scheduler& scheduler, StorageNode& node, NodeId id)
    : scheduler_(scheduler), node_(node), id_(id) {
  task_.spawn(confirm_periodically());
}

Result<void> ContactChecker::check_contact() const {
  const Duration age = scheduler_.get_time() - contact_time_;
  if (age < kMaxContactAge) return {};
  return make_error(ErrorCode::Unavailable,
                    "no monitor leader and no peer has confirmed the map for {} s", age / 1s);
}

Task<void> ContactChecker::confirm_periodically() {
  while (true) {
    co_await sleep_for(scheduler_, kContactCheckInterval);
    MapPointer map = node_.get_map();
    if (!map || node_.has_read_lease() || co_await confirm_with_peer(std::move(map))) {
      contact_time_ = scheduler_.get_time();
    }
  }
}

Task<bool> ContactChecker::confirm_with_peer(MapPointer map) {
  std::vector<const NodeInfo*> peers;
  for (const NodeInfo& peer : map->get_nodes()) {
    if (peer.rack == map->find_node(id_)->rack && map->get_rack_count(Eligibility::UpAndIn) > 1)
      continue;
    if (peer.id != id_ && map->get_liveness(peer.id).is_up) peers.push_back(&peer);
  }
  if (peers.empty()) co_return true;
  const NodeInfo& peer = *peers[peer_index_ % peers.size()];
  const Result<ReplyHeader> reply = co_await node_.get_messenger().call(
      {peer.id, peer.address}, GetMapRequest{map->get_stamp()}, {2 * kContactCheckInterval});
  if (!reply) peer_index_ = scheduler_.generate_random();
  co_return reply && reply->map_stamp.epoch <= node_.get_map()->get_epoch();
}

}  // namespace reckon
