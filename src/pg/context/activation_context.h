#pragma once

#include <functional>

#include "pg/context/pg_context.h"
#include "pg/context/replica.h"

namespace reckon {

// What the components that serve one activation on one member share.
struct ActivationContext {
  PgContext& node;
  Replica& replica;
  Activation activation;
  // Seals the activation, which destroys this context and its components. The caller returns
  // without touching them again.
  std::function<void()> seal_activation;
  // On the primary: the last watermark at which ReplicaComparer found all members equal.
  Sequence compared_through = 0;
  // On the primary: a watermark up to which no record awaits erasure coding.
  Sequence encoded_through = 0;
  MonotonicTime start_time = node.scheduler.get_time();

  PgId get_pg() const { return replica.get_pg(); }
  NodeId get_primary() const { return activation.members.front().node_id; }
  bool is_primary() const { return get_primary() == node.self.node_id; }
  PgView get_view() const { return {get_pg(), replica.get_record(), get_committed()}; }

  bool has_whole_history() const {
    return replica.get_state().claims.get_prefix_end() >= activation.start_after;
  }

  // In a read-only activation, the store's own watermark can be lower than `start_after`.
  Sequence get_committed() const {
    return std::max(activation.start_after, replica.get_state().committed);
  }
};

}  // namespace reckon
