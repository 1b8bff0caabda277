#pragma once

#include <optional>
#include <string_view>

#include "common/ids.h"

namespace reckon {

class Pg;

// What a client's request waits for. docs/monitoring.md describes each stage.
enum class RequestStage : uint8_t {
  Execution,
  Map,
  Queue,
  Peering,
  Confirmation,
  RemoteRead,
  Disk,
  Replication,
};
inline constexpr size_t kRequestStageCount = 8;

struct RequestWait {
  RequestStage stage = RequestStage::Execution;
  // For Replication, the member that has acknowledged the fewest entries.
  std::optional<NodeId> peer;
};

std::string_view get_stage_name(RequestStage stage);

// These derive the wait of a request in progress from the current state of its pg.
RequestWait identify_read_wait(Pg& pg, std::string_view key);
RequestWait identify_mutation_wait(Pg& pg);

}  // namespace reckon
