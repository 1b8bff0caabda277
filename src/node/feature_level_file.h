#pragma once

// Keeps the feature level of a node's directory current. See read_feature_level().

#include "map/feature_level.h"
#include "rpc/messenger.h"
#include "runtime/file_system.h"

namespace reckon {

// Fails if the directory requires a later release. Call it before opening the store. Blocks.
Result<void> check_required_feature_level(FileSystem& file_system);

// Also answers the monitor leader's requests in protocol/feature_level_messages.h.
class FeatureLevelFile {
 public:
  FeatureLevelFile(Scheduler& scheduler, Messenger& messenger, FileSystem& file_system);

  // Durably records `level`, or fails if this release does not support it.
  Task<Result<FeatureLevel>> require_level(FeatureLevel level);

 private:
  Task<Result<FeatureLevel>> find_max_level();

  Scheduler& scheduler_;
  FileSystem& file_system_;
  TaskScope tasks_;
};

}  // namespace reckon
