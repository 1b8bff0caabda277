#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "reckon/bytes.h"
#include "reckon/error.h"

namespace reckon {

// Increases with each write to a key, and is never 0.
using Version = uint64_t;
using Metadata = std::map<std::string, std::string>;

// Receives the result of an asynchronous call, on one of the client's threads. It must not block
// or throw.
template <typename T>
using Completion = std::function<void(Result<T>)>;

// A timeout covers a request and all its retries. A transfer of more than 1 MiB is one request for
// each chunk, so it fails only if it stalls for that long.
inline constexpr std::chrono::nanoseconds kDefaultTimeout = std::chrono::seconds(10);

// The limit of one put, and of one part of a multipart upload.
inline constexpr uint64_t kMaxPutSize = uint64_t{5} << 30;
inline constexpr uint32_t kMaxPartNumber = 10'000;
inline constexpr size_t kMaxListLimit = 10'000;
inline constexpr std::chrono::seconds kMaxExpiresIn = std::chrono::hours(24 * 36'500);

struct ObjectStat {
  Version version = 0;
  uint64_t size_bytes = 0;
  std::chrono::system_clock::time_point modified_time;
  std::string tag;
  Metadata metadata;
  // Set by PutOptions::expires_in.
  std::optional<std::chrono::system_clock::time_point> expiry_time;
};

struct Object {
  ObjectStat stat;
  // The requested range of the content.
  Bytes data;
};

struct RequestOptions {
  std::chrono::nanoseconds timeout = kDefaultTimeout;
};

using StatOptions = RequestOptions;

struct PutOptions {
  // At most 8 KiB of names and values.
  Metadata metadata;
  // At most 64 bytes, such as a content digest. Unlike metadata, listings return it.
  std::string tag;
  bool if_absent = false;
  std::optional<Version> if_version;
  std::chrono::nanoseconds timeout = kDefaultTimeout;
  // The cluster deletes this version once it is this old: never earlier, and possibly later. From
  // 1 s to kMaxExpiresIn. See docs/expiry.md.
  std::optional<std::chrono::seconds> expires_in;
};

// Values that are known only at the end of a stream. Each replaces the one in PutOptions.
struct FinishOptions {
  std::optional<Metadata> metadata;
  std::optional<std::string> tag;
};

struct GetOptions {
  // The range is clamped to the size of the object.
  uint64_t offset = 0;
  std::optional<uint64_t> length;
  std::chrono::nanoseconds timeout = kDefaultTimeout;
};

struct RemoveOptions {
  std::optional<Version> if_version;
  std::chrono::nanoseconds timeout = kDefaultTimeout;
};

struct ListOptions {
  std::string prefix;
  // If not empty, keys that contain it after `prefix` are reported as one common prefix, which ends
  // with its first occurrence.
  std::string delimiter;
  // Only keys and common prefixes that sort after this are returned.
  std::string start_after;
  // The most keys and common prefixes in the page, from 1 to kMaxListLimit.
  size_t limit = 1000;
  std::chrono::nanoseconds timeout = kDefaultTimeout;
};

struct ListedObject {
  std::string key;
  // Has no metadata.
  ObjectStat stat;
};

// Both lists are in byte order.
struct ListPage {
  std::vector<ListedObject> objects;
  std::vector<std::string> common_prefixes;
  // The `start_after` of the next page. Absent on the last page.
  std::optional<std::string> next_start_after;
};

// Identifies a multipart upload, in any process.
struct MultipartUpload {
  std::string pool;
  std::string key;
  std::string upload_id;
};

struct ListedUpload {
  MultipartUpload upload;
  std::chrono::system_clock::time_point creation_time;
};

struct ListedPart {
  uint32_t number = 0;
  // Has no metadata.
  ObjectStat stat;
};

struct CreateUploadOptions {
  // Becomes the metadata of the completed object.
  Metadata metadata;
  std::chrono::nanoseconds timeout = kDefaultTimeout;
};

struct SelectedPart {
  uint32_t number = 0;
  // If set, the part must have this tag.
  std::optional<std::string> tag;
};

struct ObjectLocation {
  uint64_t epoch = 0;
  uint32_t pool_id = 0;
  uint32_t pg_index = 0;
  // Primary first.
  std::vector<uint32_t> node_ids;
};

}  // namespace reckon
