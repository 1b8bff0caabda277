#include "pg/copy_page.h"

namespace reckon {

bool is_complete_page(const CopyReply& page, SequenceRange range) {
  if (page.after < range.after || page.after >= range.through) return false;
  RangeSet missing = page.verified_sequences;
  missing.remove(SequenceRange{0, page.after});
  for (const auto* const objects : {&page.objects, &page.corrupt_objects}) {
    for (const StoredObject& object : *objects) {
      missing.remove(SequenceRange{object.info.sequence - 1, object.info.sequence});
    }
  }
  return missing.is_empty();
}

bool can_merge_page(const ReplicaState& state, const CopyReply& page, SequenceRange range) {
  return state.claims.get_prefix_end() >= range.through &&
         state.purge_floor <= page.claimed_prefix_end;
}

}  // namespace reckon
