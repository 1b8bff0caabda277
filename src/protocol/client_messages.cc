#include "protocol/client_messages.h"

#include "common/codec.h"

namespace reckon {
namespace {

bool is_valid_change(const StoredObject& object) {
  // A full store accepts deletes, so a delete must not be able to fill its reserve.
  if (!object.info.exists() && !(object.data.empty() && object.metadata.empty())) return false;
  return object.info.is_client_write() && !object.info.is_disputed && !object.info.is_coded() &&
         (object.info.kind == ObjectKind::Manifest || object.info.size_bytes == object.data.size());
}

// An abort must work on a full store. Its receipt takes no more space than another tombstone.
bool is_abort(const Mutation& mutation) {
  constexpr size_t kMaxReceiptSize = 128;
  return get_key_space(mutation.object.key) == KeySpace::Upload &&
         get_encoded_size(mutation.companions) <= kMaxReceiptSize &&
         std::ranges::all_of(mutation.companions, [](const StoredObject& companion) {
           return get_key_space(companion.key) == KeySpace::Receipt;
         });
}

}  // namespace

bool Mutation::has_condition_on_object() const {
  return std::ranges::any_of(conditions, [&](const Condition& condition) {
    return condition.key.empty() || condition.key == object.key;
  });
}

bool Mutation::has_put() const {
  return object.info.exists() ||
         (std::ranges::any_of(companions, &ObjectInfo::exists, &StoredObject::info) &&
          !is_abort(*this));
}

bool Mutation::is_valid() const {
  const auto is_valid_companion = [&](const StoredObject& companion) {
    return is_valid_change(companion) && companion.data.size() <= kMaxCompanionDataSize &&
           is_valid_key(object.key) && is_valid_key(companion.key) &&
           get_key_hash(companion.key) == get_key_hash(object.key);
  };
  return is_valid_change(object) && conditions.size() <= kMaxConditionCount &&
         companions.size() <= kMaxCompanionCount &&
         std::ranges::all_of(companions, is_valid_companion);
}

}  // namespace reckon
