#pragma once

#include "cli/admin_connection.h"

namespace reckon {

// How long a command that also works without a quorum waits for a leader. It covers an election.
inline constexpr Duration kOptionalLeaderTimeout = 2500ms;

// What the monitors say individually. It needs no quorum.
struct MonitorSurvey {
  struct Entry {
    MonitorInfo monitor;
    Result<MonitorStatus> status;
    // 0 if the monitor has no map or did not answer.
    Epoch epoch;
  };

  std::vector<Entry> entries;
  // The newest map among the answers, or null.
  MapPointer map;
};

// Fails only if no monitor answers.
Result<MonitorSurvey> survey_monitors(AdminConnection& admin);

}  // namespace reckon
