#include "map/slot_placer.h"

#include <map>
#include <set>

namespace reckon {
namespace {

// The hosts of each rack, by StrawNode::rack_key.
using HostsByRack = std::map<uint64_t, std::set<uint64_t>>;

uint32_t count_usable_hosts(const HostsByRack& racks, uint32_t max_per_rack) {
  uint32_t host_count = 0;
  for (const auto& [rack_key, hosts] : racks) {
    host_count += std::min<size_t>(hosts.size(), max_per_rack);
  }
  return host_count;
}

}  // namespace

SlotPlacer::SlotPlacer(const ClusterMap& map, FailureDomain domain, ErasureProfile profile)
    : map_(map), domain_(domain), profile_(profile) {
  constexpr uint32_t kUnlimited = SelectionPass::kUnlimited;
  std::map<uint32_t, HostsByRack> zones;
  for (const StrawNode& node : map.get_straw_table().get_nodes()) {
    if (!map.is_eligible(node.id, Eligibility::In)) continue;
    const uint32_t zone_index = domain == FailureDomain::Zone ? node.zone_index : 0;
    zones[zone_index][node.rack_key].insert(node.host_key);
  }
  zone_count_ = zones.size();
  for (const auto& [zone_index, racks] : zones) {
    rack_count_ += racks.size();
    host_count_ += count_usable_hosts(racks, kUnlimited);
  }
  if (domain == FailureDomain::Host) {
    add_pass(kUnlimited, kUnlimited, host_count_);
    return;
  }

  // Each pass raises one limit by 1, so the nodes that it can add follow from the host counts.
  std::map<uint32_t, uint32_t> counts_by_zone;
  const auto add_rack_passes = [&](uint32_t max_per_zone) {
    const uint32_t rack_limit = std::min<uint32_t>(max_per_zone, profile.parity_count);
    for (uint32_t max_per_rack = 1; max_per_rack <= rack_limit; ++max_per_rack) {
      uint32_t reachable_count = 0;
      for (const auto& [zone_index, racks] : zones) {
        uint32_t& count = counts_by_zone[zone_index];
        count = std::max(count, std::min(max_per_zone, count_usable_hosts(racks, max_per_rack)));
        reachable_count += count;
      }
      add_pass(max_per_zone, max_per_rack, reachable_count);
    }
  };
  if (domain == FailureDomain::Rack) {
    add_rack_passes(kUnlimited);
    return;
  }
  for (uint32_t max_per_zone = 1; max_per_zone <= profile.parity_count; ++max_per_zone) {
    add_rack_passes(max_per_zone);
  }
}

void SlotPlacer::add_pass(uint32_t max_per_zone, uint32_t max_per_rack, uint32_t reachable_count) {
  const uint32_t node_count = std::min<size_t>(reachable_count, profile_.get_slot_count());
  if (node_count > get_target_count()) passes_.push_back({max_per_zone, max_per_rack, node_count});
}

Result<void> SlotPlacer::check_profile_fits() const {
  const size_t slot_count = profile_.get_slot_count();
  if (get_target_count() == slot_count) return {};
  if (host_count_ < slot_count) {
    return make_error(ErrorCode::InvalidArgument,
                      "erasure code {} needs {} hosts, but {} have a node that is in", profile_,
                      slot_count, host_count_);
  }
  return make_error(ErrorCode::InvalidArgument,
                    "erasure code {0} survives the loss of a {1} only with at most {2} of its {3} "
                    "shards in each, on distinct hosts, but the nodes that are in can hold only "
                    "{4} that way ({1} count: {5})",
                    profile_, format_failure_domain(domain_), profile_.parity_count, slot_count,
                    get_target_count(), domain_ == FailureDomain::Zone ? zone_count_ : rack_count_);
}

SlotTargets SlotPlacer::compute_targets(PgId pg) const {
  using SlotSelector = NodeSelector<kMaxSlotCount>;
  // About 32 nodes, which usually suffices. The result does not depend on it.
  constexpr int kFirstDepth = 2;
  // The seed differs from that of the replica set, so the two are independent.
  return SlotSelector::select_nodes(
      map_, pg.get_shard_set(0), Eligibility::In, kFirstDepth, [this](SlotSelector& selector) {
        return std::ranges::all_of(
            passes_, [&](const SelectionPass& pass) { return selector.run_pass(pass); });
      });
}

}  // namespace reckon
