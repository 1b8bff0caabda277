#pragma once

#include "common/units.h"
#include "reckon/error.h"
#include "reckon/types.h"

namespace reckon::bench {

enum class OperationKind : uint8_t { Get, Stat, Put, Delete };

enum class KeyClass : uint8_t {
  // Written before the timed phase, and never deleted.
  Preloaded,
  // Written once by one worker, which later deletes its oldest ones.
  Created,
  // Subject to every kind of operation from every worker.
  Contended,
  // Never written.
  Absent,
};

struct KeyId {
  KeyClass key_class{};
  uint64_t index = 0;
};

// The newest write to a key that a reply has shown. All zero if there is none.
struct KeyState {
  Version version : 48 = 0;
  // The fingerprint of the value; 0 for a delete.
  uint64_t fingerprint : 16 = 0;

  bool exists() const { return fingerprint != 0; }
};

struct Operation {
  OperationKind kind{};
  KeyId key_id;
  std::string key;
  // The reply must not show an older state.
  KeyState state_at_start;

  // For a get.
  uint64_t offset = 0;
  std::optional<uint64_t> length;

  // For a put.
  uint64_t value_id = 0;
  uint64_t size_bytes = 0;
  bool if_absent = false;
  std::optional<Version> if_version;

  MonotonicTime scheduled_time;
  MonotonicTime start_time;

  bool is_write() const { return kind == OperationKind::Put || kind == OperationKind::Delete; }
};

// The result of any operation. A write sets only `stat.version`.
using Reply = Result<Object>;

}  // namespace reckon::bench
