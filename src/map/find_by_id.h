#pragma once

#include <algorithm>
#include <span>

namespace reckon {

// Returns the element whose field `id` equals `id`, or null. `elements` is sorted by that field.
template <typename Element, typename Id>
const Element* find_by_id(std::span<const Element> elements, Id id) {
  // Node ids equal their indexes until a node is removed.
  if (id.value < elements.size() && elements[id.value].id == id) return &elements[id.value];
  const auto element = std::ranges::lower_bound(elements, id, {}, &Element::id);
  return element != elements.end() && element->id == id ? &*element : nullptr;
}

}  // namespace reckon
