#include "unit/store/store_model.h"

#include "common/codec.h"

namespace reckon {

void ModelReplica::insert_version(const StoredObject& object) {
  if (objects[object.key].info.sequence < object.info.sequence) objects[object.key] = object;
}

void ModelReplica::add_request(const LogEntry& entry) {
  const Sequence sequence = entry.get_sequence();
  if (sequence > state.committed && requests.lower_bound(sequence) == requests.end()) {
    requests[sequence] = {entry.request_id, sequence, entry.outcome};
  }
}

void ModelReplica::commit_entry(const LogEntry& entry) {
  state.committed = entry.get_sequence();
  state.claims.add({state.committed - 1, state.committed});
  if (entry.outcome == MutationOutcome::Applied) insert_version(entry.object);
}

void ModelReplica::commit_entries(Sequence through) {
  for (; !state.pending.empty() && state.committed < through; state.pending.pop_front()) {
    commit_entry(state.pending.front());
  }
}

void ModelReplica::discard_pending() {
  for (const LogEntry& entry : state.pending) requests.erase(entry.get_sequence());
  state.pending.clear();
}

void ModelReplica::install_stage(ActivationId activation) {
  const Stage stage = state.stages.at(activation);
  commit_entries(stage.get_end());
  discard_pending();
  for (const LogEntry& entry : stage.tail) {
    if (entry.get_sequence() <= state.committed) continue;
    add_request(entry);
    commit_entry(entry);
  }
  state.committed = stage.get_end();
  state.activation = activation;
  remove_stages(activation);
}

void ModelReplica::remove_stages(ActivationId through) {
  state.stages.erase(state.stages.begin(), state.stages.upper_bound(through));
}

std::string StoreModel::encode_retained_state() const {
  StoreModel retained = *this;
  for (auto& [pg, replica] : retained.replicas) {
    std::erase_if(replica.requests, [&](const auto& row) {
      return row.second.request_id.creation_time < request_floor;
    });
    std::erase_if(replica.objects, [&](const auto& object) {
      const ObjectInfo& info = object.second.info;
      return !info.exists() && info.sequence <= replica.state.purge_floor;
    });
    for (auto& [key, object] : replica.objects) object = {key, object.info};
  }
  std::erase_if(retained.replicas, [](const auto& replica) {
    return encode(replica.second) == encode(ModelReplica());
  });
  return std::string(encode(retained).view());
}

}  // namespace reckon
