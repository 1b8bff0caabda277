#include "pg/write/submission.h"

namespace reckon {

// Every write since the versions were loaded went through this primary, so it is in the local log.
ObjectInfo Submission::get_latest_version(const ActivationContext& context,
                                          const std::string& key) const {
  if (const ObjectInfo* const pending = context.replica.find_pending_version(key)) return *pending;
  ObjectInfo local = context.node.store.find_object(context.get_pg(), key);
  const auto loaded = loaded_versions.find(key);
  if (loaded == loaded_versions.end()) return local;
  // If the store has since claimed the loaded version and lacks it, it was deleted and purged.
  const Sequence loaded_sequence = loaded->second.sequence;
  const bool is_loaded_latest =
      loaded_sequence > local.sequence && !context.replica.get_state().claims.contains(
                                              SequenceRange{loaded_sequence - 1, loaded_sequence});
  return is_loaded_latest ? loaded->second : local;
}

bool Submission::replaces_known_version() const {
  return get_key_space(mutation.object.key) == KeySpace::Object && mutation.companions.empty() &&
         mutation.conditions.size() == 1 && mutation.conditions.front().key.empty() &&
         mutation.conditions.front().kind == ConditionKind::HasVersion;
}

}  // namespace reckon
