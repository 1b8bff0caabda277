#pragma once

#include <cstdint>
#include <optional>
#include <stdexcept>

namespace checker {

// Evidence that the cluster broke a promise.
struct Violation : std::runtime_error {
  using runtime_error::runtime_error;
};

enum class Kind : uint8_t { Read, Put, Delete };
// A refused operation has no effect. An unknown one may take effect at any time after its start.
enum class Outcome : uint8_t { Ok, NotFound, ConditionFailed, Refused, Unknown };

// A history identifies a write whose version no reply showed, as through S3, by a placeholder from
// this value up. Placeholders imply no order, and such a delete also succeeds on an absent key.
inline constexpr uint64_t kFirstPlaceholderVersion = uint64_t{1} << 62;

// One line of a history, without its key.
struct Operation {
  Kind kind = Kind::Read;
  Outcome outcome = Outcome::Ok;
  bool if_absent = false;
  // A version that some reply has shown.
  std::optional<uint64_t> if_version;
  // Identifies the put that wrote the object. Set for every put and for successful reads.
  uint64_t value = 0;
  // Set if the outcome is Ok.
  uint64_t version = 0;
  uint64_t start_ns = 0;
  uint64_t end_ns = 0;
  uint64_t line_number = 0;

  bool is_unordered_write() const {
    return kind != Kind::Read && version >= kFirstPlaceholderVersion;
  }
};

}  // namespace checker
