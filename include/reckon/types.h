#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "reckon/bytes.h"

namespace reckon {

// Increases with each write to a key, and is never 0.
using Version = uint64_t;
using Metadata = std::map<std::string, std::string>;

inline constexpr std::chrono::nanoseconds kDefaultTimeout = std::chrono::seconds(10);

struct ObjectStat {
  Version version = 0;
  uint64_t size_bytes = 0;
  std::chrono::system_clock::time_point modified_time;
  std::string tag;
  Metadata metadata;
};

struct Object {
  ObjectStat stat;
  // The requested range of the content.
  Bytes data;
};

struct PutOptions {
  // At most 8 KiB of names and values.
  Metadata metadata;
  // At most 64 bytes, such as a content digest. Unlike metadata, listings return it.
  std::string tag;
  bool if_absent = false;
  std::optional<Version> if_version;
  std::chrono::nanoseconds timeout = kDefaultTimeout;
};

struct GetOptions {
  // The range is clamped to the size of the object.
  uint64_t offset = 0;
  std::optional<uint64_t> length;
  std::chrono::nanoseconds timeout = kDefaultTimeout;
};

struct StatOptions {
  std::chrono::nanoseconds timeout = kDefaultTimeout;
};

struct RemoveOptions {
  std::optional<Version> if_version;
  std::chrono::nanoseconds timeout = kDefaultTimeout;
};

}  // namespace reckon
