#pragma once

#include <fmt/format.h>

#include "protocol/range_set.h"

namespace reckon {

// Identifies one write of a key by a client. It is the sequence number of that write, and stays the
// same when a node stores the version again under a later one. `ObjectVersion{}` means none.
//
// The codec encodes it exactly as a Sequence.
enum class ObjectVersion : Sequence {};

// Returns the position of the write that created `version`, which may no longer have a row.
constexpr Sequence get_write_sequence(ObjectVersion version) {
  return static_cast<Sequence>(version);
}

}  // namespace reckon

template <>
struct fmt::formatter<reckon::ObjectVersion> : fmt::formatter<reckon::Sequence> {
  auto format(reckon::ObjectVersion version, format_context& context) const {
    return formatter<reckon::Sequence>::format(get_write_sequence(version), context);
  }
};
