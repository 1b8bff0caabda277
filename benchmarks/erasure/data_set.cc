#include "data_set.h"

#include <fcntl.h>
#include <unistd.h>

#include <cmath>
#include <fstream>
#include <numeric>
#include <random>

#include "bench/object_value.h"
#include "bench/workload.h"
#include "common/assertion.h"
#include "common/file_descriptor.h"
#include "common/stored_value.h"
#include "erasure/codec.h"

namespace reckon::coded_reads {
namespace {

constexpr size_t kReplicaCount = 3;
constexpr size_t kManifestSize = 100;

std::vector<size_t> list_object_sizes(size_t object_count) {
  const bench::Workload workload = bench::load_workload("video-real").value();
  std::vector<size_t> object_sizes;
  for (const auto& [fraction, sizes] : workload.size_classes) {
    const double count = std::round(fraction * object_count);
    const double width = sizes.max_bytes - sizes.min_bytes;
    const double power = width / (sizes.mean_bytes - sizes.min_bytes) - 1;
    for (size_t index = 0; index < count; ++index) {
      object_sizes.push_back(sizes.min_bytes + width * std::pow((index + 0.5) / count, power));
    }
  }
  return object_sizes;
}

class DataSetWriter {
 public:
  explicit DataSetWriter(const DataSetOptions& options) : data_set_{options} {
    for (size_t node = 0; node < kNodeCount; ++node) {
      std::filesystem::create_directories(data_set_.get_node_directory(node));
      files_.emplace_back(data_set_.get_node_directory(node) / kDataFileName, std::ios::binary);
    }
  }

  DataSet write_files() {
    std::vector<size_t> sizes = list_object_sizes(data_set_.options.object_count);
    std::ranges::shuffle(sizes, generator_);
    for (const size_t size_bytes : sizes) write_object(size_bytes);
    for (size_t stripe = 0; stripe < kNodeCount; ++stripe) write_stripe(stripe);
    for (std::ofstream& file : files_) RECKON_ASSERT(file.flush());
    const FileDescriptor directory(::open(data_set_.options.directory.c_str(), O_RDONLY));
    RECKON_ASSERT(::syncfs(directory.get()) == 0);
    return std::move(data_set_);
  }

 private:
  // Returns `count` nodes in distinct racks.
  std::vector<uint32_t> draw_nodes(size_t count) {
    std::vector<uint32_t> nodes(kRackCount);
    std::iota(nodes.begin(), nodes.end(), 0);
    std::ranges::shuffle(nodes, generator_);
    nodes.resize(count);
    for (uint32_t& node : nodes) node += kRackCount * (generator_() % (kNodeCount / kRackCount));
    return nodes;
  }

  DiskRange append_data(uint32_t node, std::string_view data) {
    const uint64_t offset = files_[node].tellp();
    files_[node] << data;
    return {node, offset, data.size(), hash_content(data)};
  }

  void write_object(size_t size_bytes) {
    const size_t first_record = data_set_.records.size();
    const std::vector<uint32_t> members = draw_nodes(kReplicaCount);
    const std::vector<uint32_t> holders = draw_nodes(data_set_.options.profile.get_slot_count());
    if (size_bytes > kMaxInlineSize) write_record(kManifestSize, members, holders);
    for (size_t offset = 0; offset < size_bytes; offset += kMaxInlineSize) {
      write_record(std::min(kMaxInlineSize, size_bytes - offset), members, holders);
    }
    data_set_.objects.push_back({first_record, data_set_.records.size()});
  }

  void write_record(size_t size_bytes, const std::vector<uint32_t>& members,
                    const std::vector<uint32_t>& holders) {
    const Bytes content = bench::make_content(kContentKey, data_set_.records.size(), size_bytes);
    Record& record = data_set_.records.emplace_back(Record{size_bytes});
    for (const uint32_t node : members)
      record.replicas.push_back(append_data(node, content.view()));
    if (size_bytes < data_set_.options.min_coded_bytes) return;
    const EncodedContent encoded = encode_content(data_set_.options.profile, content).value();
    CodedCopies& coded = record.coded.emplace(CodedCopies{});
    for (const uint32_t node : members) {
      coded.locators.push_back(append_data(node, encode_stored(encoded.locator).view()));
    }
    for (size_t slot = 0; slot < holders.size(); ++slot) {
      coded.shards.push_back(append_data(holders[slot], encoded.shards[slot].view()));
    }
  }

  // Packs every kNodeCount-th record. Slot s is on node `stripe` + s, which balances the few
  // stripes.
  void write_stripe(size_t stripe) {
    const ErasureProfile profile = data_set_.options.profile;
    const auto get_node = [&](size_t slot) -> uint32_t { return (stripe + slot) % kNodeCount; };
    std::vector<std::string> columns(profile.get_slot_count());
    const std::span data_columns = std::span(columns).first(profile.data_count);
    const auto get_size = [](const std::string& column) { return column.size(); };
    for (size_t index = stripe; index < data_set_.records.size(); index += kNodeCount) {
      Record& record = data_set_.records[index];
      if (!record.coded) continue;
      const auto column = std::ranges::min_element(data_columns, {}, get_size);
      record.coded->packed_slot = column - data_columns.begin();
      for (size_t slot = 0; slot < columns.size(); ++slot) {
        const uint64_t start = files_[get_node(slot)].tellp();
        record.coded->stripe_ranges.push_back(
            {get_node(slot), start + column->size(), record.size_bytes});
      }
      *column += bench::make_content(kContentKey, index, record.size_bytes).view();
    }
    const size_t column_size = std::ranges::max_element(data_columns, {}, get_size)->size();
    std::vector<InputShard> inputs;
    std::vector<OutputShard> outputs;
    for (size_t index = 0; index < columns.size(); ++index) {
      const auto slot = static_cast<SlotIndex>(index);
      columns[slot].resize(column_size);
      if (slot < profile.data_count) {
        inputs.push_back({slot, columns[slot].data()});
      } else {
        outputs.push_back({slot, columns[slot].data()});
      }
    }
    compute_shards(profile, column_size, inputs, outputs);
    for (size_t slot = 0; slot < columns.size(); ++slot) append_data(get_node(slot), columns[slot]);
  }

  DataSet data_set_;
  std::vector<std::ofstream> files_;
  std::mt19937_64 generator_{std::random_device()()};
};

}  // namespace

DataSet write_data_set(const DataSetOptions& options) {
  RECKON_ASSERT(options.profile.get_slot_count() <= kRackCount);
  return DataSetWriter(options).write_files();
}

}  // namespace reckon::coded_reads
