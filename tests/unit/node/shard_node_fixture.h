#pragma once

#include "erasure/codec.h"
#include "protocol/shard_messages.h"
#include "unit/node/node_fixture.h"

namespace reckon {

// The one node is the only member of the pg of "clip", and holds every slot of a 2+2 code. Requests
// come from a process with a node's key.
class ShardNodeFixture : public NodeFixture {
 protected:
  static constexpr ErasureProfile kProfile{2, 2};
  static constexpr StoreId kOtherStoreId{12345};

  void start_holder() {
    keys_.keys.push_back(make_test_key(Role::Monitor));
    start_node_and_wait_for_lease();
    restart_client(make_test_key(Role::Node));
    const Slot slot{{{kNodeId, store_->get_store_id()}}, /*is_complete=*/true};
    slot_tables_[pg_] = {1, kProfile, std::vector(kProfile.get_slot_count(), slot)};
  }

  static std::string make_content(Sequence version, size_t size_bytes) {
    std::string content;
    while (content.size() < size_bytes) content += fmt::format("{}:{} ", version, content.size());
    return content.substr(0, size_bytes);
  }

  static std::vector<Shard> encode_record(const StoredObject& record) {
    const EncodedContent encoded = encode_content(kProfile, record.data).value();
    std::vector<Shard> shards(encoded.shards.size());
    for (size_t slot = 0; slot < shards.size(); ++slot) {
      shards[slot] = {make_shard_header(record, encoded.locator, static_cast<SlotIndex>(slot)),
                      encoded.shards[slot]};
    }
    return shards;
  }

  static Shard make_shard(Sequence version, SlotIndex slot = 0, size_t size_bytes = 1000) {
    return encode_record({make_object_key("clip"),
                          {version, ObjectKind::Inline, size_bytes},
                          {},
                          Bytes::from_string(make_content(version, size_bytes))})[slot];
  }

  ShardTarget make_target(SlotIndex slot = 0, uint64_t table_version = 1) const {
    return {pg_, slot, store_->get_store_id(), table_version};
  }

  Result<ShardAcknowledgement> write_shard(const Shard& shard, uint64_t table_version = 1) {
    return call_node(WriteShardRequest{make_target(shard.header.slot, table_version), shard});
  }

  const PgId pg_ =
      get_pg(*history_.get_map()->find_pool(kPoolId), get_key_hash(make_object_key("clip")));
};

}  // namespace reckon
