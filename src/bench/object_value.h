#pragma once

// Values that any process can verify without having written them. Each put has a value id, which it
// stores as the object's tag. The content is a pseudorandom function of the key and that id.

#include <optional>

#include "reckon/bytes.h"

namespace reckon::bench {

// Combines the low 48 bits of `serial_number` with a fingerprint of all three arguments.
uint64_t make_value_id(std::string_view key, uint64_t serial_number, uint64_t size_bytes);

// Never 0 for a result of make_value_id().
inline uint16_t get_fingerprint(uint64_t value_id) { return static_cast<uint16_t>(value_id); }

// True if `value_id` was made for this key and size, except for one mismatch in 65,535.
bool matches_value_id(std::string_view key, uint64_t value_id, uint64_t size_bytes);

std::string format_value_id(uint64_t value_id);
std::optional<uint64_t> parse_value_id(std::string_view tag);

Bytes make_content(std::string_view key, uint64_t value_id, size_t size_bytes);

// True if every byte of `data` equals the content from `offset` on.
bool matches_content(std::string_view key, uint64_t value_id, uint64_t offset,
                     std::string_view data);

}  // namespace reckon::bench
