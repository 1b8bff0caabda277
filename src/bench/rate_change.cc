#include "bench/rate_change.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "config/quantity.h"

namespace reckon::bench {

Result<std::vector<RateChange>> parse_rate_changes(const std::vector<std::string>& texts) {
  std::vector<RateChange> changes;
  for (const std::string& text : texts) {
    const std::pair<std::string, std::string> fields =
        absl::StrSplit(text, absl::MaxSplits(':', 1));
    const Result<Duration> offset = parse_duration(fields.first);
    double ops_per_s = 0;
    const bool is_valid = offset && *offset > (changes.empty() ? 0s : changes.back().offset) &&
                          absl::SimpleAtod(fields.second, &ops_per_s) && ops_per_s >= kMinOpsPerS &&
                          ops_per_s <= kMaxOpsPerS;
    if (!is_valid) {
      return make_error(ErrorCode::InvalidArgument,
                        "--rate-change {:?} must be TIME:RATE, such as 30s:40000, with increasing "
                        "times above 0s and a rate from {} to {}",
                        text, kMinOpsPerS, kMaxOpsPerS);
    }
    changes.push_back({*offset, ops_per_s});
  }
  return changes;
}

}  // namespace reckon::bench
