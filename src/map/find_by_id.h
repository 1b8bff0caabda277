#pragma once

#include <algorithm>
#include <span>

namespace reckon {

// Returns the element whose field `id` equals `id`, or null. `elements` is sorted by that field.
template <typename Element, typename Id>
const Element* find_by_id(std::span<const Element> elements, Id id) {
  // The ids are consecutive until an element is removed.
  const size_t index = elements.empty() ? 0 : id.value - elements.front().id.value;
  if (index < elements.size() && elements[index].id == id) return &elements[index];
  const auto element = std::ranges::lower_bound(elements, id, {}, &Element::id);
  return element != elements.end() && element->id == id ? &*element : nullptr;
}

}  // namespace reckon
