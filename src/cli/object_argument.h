#pragma once

// What the object commands share.

#include "cli/output.h"
#include "reckon/types.h"

namespace reckon {

struct ObjectArgument {
  std::string pool;
  std::string key;
};

// Splits POOL[/PREFIX] at the first slash.
ObjectArgument parse_prefix_argument(const std::string& text);
// The same for POOL/KEY, in which neither may be empty.
Result<ObjectArgument> parse_object_argument(const std::string& text);

// RFC 3339 in UTC.
std::string format_wall_time(std::chrono::system_clock::time_point time);

// Leaves out the metadata.
Json make_object_json(const std::string& key, const ObjectStat& stat);

}  // namespace reckon
