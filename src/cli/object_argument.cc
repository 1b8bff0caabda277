#include "cli/object_argument.h"

#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "common/result.h"

namespace reckon {

ObjectArgument parse_prefix_argument(const std::string& text) {
  const size_t slash_offset = text.find('/');
  if (slash_offset == std::string::npos) return {text};
  return {text.substr(0, slash_offset), text.substr(slash_offset + 1)};
}

Result<ObjectArgument> parse_object_argument(const std::string& text) {
  ObjectArgument object = parse_prefix_argument(text);
  if (!object.pool.empty() && !object.key.empty()) return object;
  return make_error(ErrorCode::InvalidArgument,
                    "{:?} is not of the form POOL/KEY, such as default/live/0001.ts", text);
}

std::string format_wall_time(std::chrono::system_clock::time_point time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromChrono(time), absl::UTCTimeZone());
}

Json make_object_json(const std::string& key, const ObjectStat& stat) {
  Json json = {{"key", key},
               {"version", stat.version},
               {"size_bytes", stat.size_bytes},
               {"modified_time", format_wall_time(stat.modified_time)},
               {"tag", stat.tag}};
  if (stat.expiry_time) json["expiry_time"] = format_wall_time(*stat.expiry_time);
  return json;
}

}  // namespace reckon
