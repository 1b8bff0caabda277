#include "pg/holders/copy_page.h"

#include <ranges>

namespace reckon {

namespace {

SequenceRange get_sequence_range(const StoredObject& object) {
  return {object.info.sequence - 1, object.info.sequence};
}

}  // namespace

RangeSet list_sequences(const CopyReply& page) {
  RangeSet sequences;
  for (const auto* const objects : {&page.objects, &page.corrupt_objects}) {
    // A page is in descending order, and a RangeSet grows fastest at its end.
    for (const StoredObject& object : std::views::reverse(*objects)) {
      sequences.add(get_sequence_range(object));
    }
  }
  return sequences;
}

RangeSet merge_pages(CopyReply& page, CopyReply other) {
  page.after = std::max(page.after, other.after);
  for (auto* const objects :
       {&page.objects, &page.corrupt_objects, &other.objects, &other.corrupt_objects}) {
    std::erase_if(*objects,
                  [&](const StoredObject& object) { return object.info.sequence <= page.after; });
  }
  RangeSet one_sided = list_sequences(page);
  const RangeSet common = one_sided.get_intersection(list_sequences(other));
  one_sided.add(list_sequences(other));
  one_sided.remove(common);
  for (const auto objects : {&CopyReply::objects, &CopyReply::corrupt_objects}) {
    for (StoredObject& object : other.*objects) {
      if (!common.contains(get_sequence_range(object)))
        (page.*objects).push_back(std::move(object));
    }
  }
  return one_sided;
}

bool is_complete_page(const CopyReply& page, SequenceRange range) {
  if (page.after < range.after || page.after >= range.through) return false;
  RangeSet expected = page.verified_sequences;
  expected.remove(SequenceRange{0, page.after});
  return list_sequences(page).contains(expected);
}

bool can_merge_page(const ReplicaState& state, const CopyReply& page, SequenceRange range) {
  return state.claims.get_prefix_end() >= range.through &&
         state.purge_floor <= page.claimed_prefix_end;
}

}  // namespace reckon
