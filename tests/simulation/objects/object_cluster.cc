#include "simulation/objects/object_cluster.h"

#include "simulation/checks/store_inspection.h"

namespace reckon::simulation {

ObjectClusterTest::ObjectClusterTest(uint64_t seed, uint32_t node_count,
                                     std::optional<CodingChange> coding)
    : cluster(
          seed,
          [&] {
            ClusterOptions options{.node_count = node_count};
            options.pool.pg_count = 32;
            options.pool.coding = coding;
            options.client.chunk_size = kChunkSize;
            options.client.stream_upload_lifetime = kStreamLifetime;
            options.client.multipart_upload_lifetime = kMultipartLifetime;
            options.node.pg.chunk_grace_period = kGracePeriod;
            options.node.pg.upload_scan_interval = kScanInterval;
            options.store.max_scan_row_count = 128;
            options.store.deletion_sample_interval = 16;
            // Each list request makes one scan.
            options.node.pg.max_list_duration = 0ms;
            return options;
          }(),
          /*durability_check_fraction=*/0.01) {}

std::string ObjectClusterTest::generate_data(size_t size) {
  std::string data(size, '\0');
  for (char& byte : data) byte = static_cast<char>(cluster.get_random().draw_integer('a', 'z'));
  return data;
}

Future<Result<Version>> ObjectClusterTest::start_put(const std::string& key,
                                                     const std::string& data,
                                                     const PutOptions& options) {
  Future<Result<Version>> version;
  client.put(kPool, key, Bytes::copy_from(data), options, version.get_callback());
  return version;
}

Result<Version> ObjectClusterTest::put_data(const std::string& key, const std::string& data,
                                            const PutOptions& options) {
  return cluster.wait_for(start_put(key, data, options));
}

Result<Version> ObjectClusterTest::remove_key(const std::string& key) {
  const Future<Result<Version>> version;
  client.remove(kPool, key, {}, version.get_callback());
  return cluster.wait_for(version);
}

Result<Object> ObjectClusterTest::get_object(const std::string& key, const GetOptions& options) {
  const Future<Result<Object>> object;
  client.get(kPool, key, options, object.get_callback());
  return cluster.wait_for(object);
}

std::string ObjectClusterTest::get_data(const std::string& key, const GetOptions& options) {
  const Result<Object> object = get_object(key, options);
  return std::string(object ? object->data.view() : get_outcome(object));
}

Result<void> ObjectClusterTest::write_data(StreamWriter& writer, const std::string& data) {
  return cluster.wait_for(writer.write(Bytes::copy_from(data)));
}

size_t ObjectClusterTest::count_chunks() {
  return std::ranges::count_if(
      list_all_objects(*get_primary().get_store(), cluster.locate_key(kKey)),
      [](const IndexedObject& object) {
        return object.info.exists() && get_key_space(object.key) == KeySpace::Chunk;
      });
}

}  // namespace reckon::simulation
