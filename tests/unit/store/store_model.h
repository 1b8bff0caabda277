#pragma once

#include "store/store.h"

namespace reckon {

// The reference model of one pg.
struct ModelReplica {
  ReplicaState state;
  std::map<std::string, StoredObject> objects;
  std::map<Sequence, RequestRow> requests;

  void insert_version(const StoredObject& object);
  void add_request(const LogEntry& entry);
  void commit_entry(const LogEntry& entry);
  void commit_entries(Sequence through);
  void discard_pending();
  void install_stage(ActivationId activation);
  void remove_stages(ActivationId through);
};

struct StoreModel {
  std::map<PgId, ModelReplica> replicas;
  ClusterTime request_floor;

  // Returns an encoding of everything except object contents and what a store may have removed.
  std::string encode_retained_state() const;
};

}  // namespace reckon
