#include "store/shard_extractor.h"

#include "erasure/codec.h"

namespace reckon {

void ShardExtractor::add_record(const LocatedRecord& located, BatchReader& reader) {
  if (const auto* const erasure = std::get_if<log_record::EraseVersion>(&located.record)) {
    erasures_.emplace(erasure->id, erasure->pg.get_replica_pg());
  }
  const auto* const shard = std::get_if<log_record::InsertShard>(&located.record);
  if (shard == nullptr || !shard->locator.is_valid()) return;
  const auto slot = static_cast<SlotIndex>(shard->pg.get_shard_slot());
  Stripe& stripe = stripes_[{shard->object.key, shard->get_id()}];
  if (stripe.records.empty()) {
    stripe.pg = shard->pg.get_replica_pg();
    stripe.header = make_shard_header(shard->object, shard->locator, slot);
    // It would keep the scanned part of the log in memory.
    stripe.header.metadata = {};
  }
  if (slot < stripe.header.locator.profile.get_slot_count()) {
    stripe.records.push_back({slot, &reader, located.location.position});
  }
}

std::vector<ShardExtractor::CodedVersion> ShardExtractor::list_versions() const {
  std::vector<CodedVersion> versions;
  versions.reserve(stripes_.size());
  for (const auto& [id, stripe] : stripes_) {
    SlotSet slots;
    for (const ShardRecord& record : stripe.records) slots.set(record.slot);
    const PgId pg = stripe.pg;
    const auto [first, last] = erasures_.equal_range(id.second);
    const bool is_erased =
        std::any_of(first, last, [&](const auto& erasure) { return erasure.second.overlaps(pg); });
    versions.push_back({pg, stripe.header,
                        slots.count() >= stripe.header.locator.profile.data_count && !is_erased});
  }
  return versions;
}

Result<StoredObject> ShardExtractor::decode_record(const std::string& key, ShardId id) const {
  SlotSet intact_slots;
  if (const auto stripe = stripes_.find({key, id}); stripe != stripes_.end()) {
    const Locator& locator = stripe->second.header.locator;
    ShardDecoder decoder(locator);
    for (const ShardRecord& candidate : stripe->second.records) {
      if (intact_slots[candidate.slot]) continue;
      auto record = candidate.reader->read_record(candidate.position);
      RECKON_RETURN_IF_ERROR(record);
      StoredObject* const shard = *record ? find_record_object((*record)->record) : nullptr;
      if (shard == nullptr || !decoder.add_shard(candidate.slot, shard->data)) continue;
      if (intact_slots.set(candidate.slot).count() < locator.profile.data_count) continue;
      Result<Bytes> content = decoder.read_range({});
      RECKON_RETURN_IF_ERROR(content);
      shard->data = std::move(*content);
      return std::move(*shard);
    }
  }
  return make_error(
      ErrorCode::Corrupt,
      "version {} of stored key {:?} is erasure-coded, and the logs have only {} of its "
      "shards; add the directories of its other holders",
      id.version, key, intact_slots.count());
}

}  // namespace reckon
