#pragma once

// The objects of the coded read benchmark, each stored in three layouts. Every node has one file.
// The catalog in memory stands for the stores' indexes.

#include <filesystem>
#include <optional>
#include <vector>

#include "common/erasure_profile.h"
#include "common/units.h"

namespace reckon::coded_reads {

inline constexpr size_t kNodeCount = 30;
// Node i is in rack i % kRackCount.
inline constexpr size_t kRackCount = 15;
inline constexpr const char* kDataFileName = "data";
inline constexpr std::string_view kContentKey = "record";

struct DiskRange {
  uint32_t node = 0;
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
  // The holder verifies it, as a store verifies a record. Absent for part of a packed stripe.
  std::optional<uint64_t> checksum;
};

struct CodedCopies {
  // By member.
  std::vector<DiskRange> locators;
  // By slot.
  std::vector<DiskRange> shards;
  // By slot: the range of the stripe in which `packed_slot` has the whole record.
  std::vector<DiskRange> stripe_ranges;
  SlotIndex packed_slot = 0;
};

// Its content is bench::make_content() of kContentKey and the record's index.
struct Record {
  size_t size_bytes = 0;
  // By member.
  std::vector<DiskRange> replicas;
  // Absent below the minimum coded size.
  std::optional<CodedCopies> coded;
};

// The records from `first_record` to before `end_record`: one, or a manifest and its chunks.
struct Object {
  size_t first_record = 0;
  size_t end_record = 0;
};

struct DataSetOptions {
  std::filesystem::path directory;
  size_t object_count = 2000;
  ErasureProfile profile{8, 3};
  size_t min_coded_bytes = 256 * kKiB;
};

struct DataSet {
  DataSetOptions options;
  std::vector<Object> objects;
  std::vector<Record> records;

  std::filesystem::path get_node_directory(size_t node) const {
    return options.directory / fmt::format("node-{}", node);
  }
};

// Writes and syncs the files. The sizes are evenly spaced quantiles of the `video-real` workload.
DataSet write_data_set(const DataSetOptions& options);

}  // namespace reckon::coded_reads
