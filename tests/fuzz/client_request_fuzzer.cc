// A simulated cluster answers well-formed requests with extreme values, and keeps serving.

#include "common/stored_value.h"
#include "fuzz/fuzz_target.h"
#include "protocol/large_object.h"
#include "protocol/list_messages.h"
#include "simulation/checks/checked_cluster.h"

namespace reckon {
namespace {

using namespace simulation;

constexpr int kMaxRequestCount = 24;
// Most generated keys belong to this object, so that the requests interact.
constexpr std::string_view kObjectName = "fuzzed/object";

class RequestGenerator {
 public:
  RequestGenerator(FuzzedDataProvider& input, const ClusterMap& map)
      : input_(input), stamp_(map.get_stamp()), pool_(map.get_pools().front().id) {}

  GetMapRequest make_map_request() { return {make_header().map_stamp, input_.ConsumeBool()}; }

  ReadRequest make_read() {
    return {make_header(),
            make_pool(),
            make_key(),
            {make_integer<uint64_t>(), make_integer<uint64_t>()}};
  }

  MutateRequest make_mutation() {
    Mutation mutation{
        {make_integer<uint64_t>(), make_integer<uint64_t>(++mutation_count_), make_time()},
        make_object()};
    while (input_.ConsumeBool()) {
      mutation.conditions.push_back({input_.ConsumeBool() ? make_key() : "",
                                     ConditionKind{input_.ConsumeIntegralInRange<uint8_t>(0, 3)},
                                     ObjectVersion{make_integer<uint64_t>()}});
    }
    return {make_header(), make_pool(), std::move(mutation)};
  }

  ListRequest make_listing() {
    ListRequest request{
        make_header(), make_pool(), {make_integer<uint32_t>(0), make_integer<uint32_t>(1)}};
    const std::string prefix = make_key().substr(0, make_integer<size_t>(1));
    request.range = {prefix, prefix + make_text(), make_text()};
    request.max_entry_count = make_integer<uint32_t>(1);
    return request;
  }

  GetOptions make_get_options() {
    return {make_integer<uint64_t>(), std::min<uint64_t>(make_integer<uint64_t>(kMiB), kMiB),
            /*timeout=*/1s};
  }

 private:
  template <typename T>
  T make_integer(T typical = 0) {
    if (!input_.ConsumeBool()) return typical;
    constexpr T kMax = std::numeric_limits<T>::max();
    return input_.PickValueInArray<T>(
        {0, typical - 1, typical + 1, kMax / 2, kMax, input_.ConsumeIntegral<T>()});
  }

  std::string make_text() {
    if (!input_.ConsumeBool()) return input_.ConsumeRandomLengthString(16);
    return std::string(input_.ConsumeIntegralInRange<size_t>(0, kMaxNameSize + 2), '\xff');
  }

  RequestHeader make_header() {
    return {{Epoch{make_integer(stamp_.epoch.value)}, MapHash{make_integer(stamp_.hash.value)}},
            make_integer<uint64_t>()};
  }

  PoolId make_pool() { return PoolId{make_integer(pool_.value)}; }

  ClusterTime make_time() {
    return ClusterTime(ClusterTime::duration(make_integer(kRequestLifetime.count())));
  }

  std::string make_key() {
    const UploadKeys upload{hash_object_name(kObjectName), UploadId{make_integer<uint64_t>()}};
    const std::string key = input_.PickValueInArray<std::string>(
        {make_object_key(kObjectName), upload.make_marker_key(),
         upload.make_chunk_key(ExtentId{make_integer<uint64_t>(1)}, make_integer<uint64_t>()), ""});
    return input_.ConsumeBool() ? key + make_text() : key;
  }

  Bytes make_data() {
    if (input_.ConsumeBool()) return Bytes::copy_from(make_text());
    if (input_.ConsumeBool()) {
      return encode_stored(UploadMarker{.object_name = make_text(), .expiry_time = make_time()});
    }
    Manifest manifest{.upload_id = UploadId{make_integer<uint64_t>()}};
    while (input_.ConsumeBool()) {
      manifest.extents.push_back({ExtentId{make_integer<uint64_t>(1)},
                                  make_integer<uint64_t>(input_.ConsumeBool() ? kMaxPutSize : 1),
                                  make_integer<uint64_t>(1)});
    }
    return encode_stored(manifest);
  }

  StoredObject make_object() {
    StoredObject object{.key = make_key(), .data = make_data()};
    object.metadata = Bytes::copy_from(input_.ConsumeBool() ? kObjectName : make_text());
    object.info = {make_integer<uint64_t>(),
                   ObjectKind{input_.ConsumeIntegralInRange<uint8_t>(0, 3)}};
    const Result<Manifest> manifest = decode_stored<Manifest>(object.data);
    const bool is_manifest = manifest && object.info.kind == ObjectKind::Manifest;
    object.info.size_bytes =
        make_integer<uint64_t>(is_manifest ? manifest->get_size_bytes() : object.data.size());
    return object;
  }

  FuzzedDataProvider& input_;
  MapStamp stamp_;
  PoolId pool_;
  uint64_t mutation_count_ = 0;
};

template <typename Request>
void call_every_server(SimulatedCluster& cluster, SimulatedClient& client, const Request& request) {
  // message_fuzzer covers the requests that the decoder rejects.
  if (!decode<Request>(encode(request))) return;
  std::vector<Future<Result<typename Request::Reply>>> replies;
  replies.reserve(cluster.get_servers().size());
  for (const SimulatedServer* const server : cluster.get_servers()) {
    replies.push_back(
        client.get_process().get_messenger().call(server->get_destination(), request, {}));
  }
  for (const auto& reply : replies) {
    RECKON_ASSERT(!has_error_code(cluster.wait_for(reply), ErrorCode::Timeout),
                  "a request of type {} was not answered", Request::kType);
  }
}

void send_requests(SimulatedCluster& cluster, FuzzedDataProvider& input) {
  SimulatedClient& client = cluster.add_client();
  RequestGenerator generator(input, *cluster.get_latest_map());
  const std::function<void()> actions[] = {
      [&] { call_every_server(cluster, client, generator.make_mutation()); },
      [&] { call_every_server(cluster, client, generator.make_read()); },
      [&] { call_every_server(cluster, client, generator.make_listing()); },
      [&] { call_every_server(cluster, client, generator.make_map_request()); },
      [&] { call_every_server(cluster, client, BootstrapRequest{}); },
      // Another client's library must be able to fail on whatever was stored.
      [&] {
        const Future<Result<Object>> object;
        client.get_core().get(cluster.get_options().pool.name, kObjectName,
                              generator.make_get_options(), object.get_callback());
        std::ignore = cluster.wait_for(object);
      }};
  for (int count = 0; count < kMaxRequestCount && input.remaining_bytes() > 0; ++count) {
    input.PickValueInArray(actions)();
  }
}

}  // namespace

void check_input(FuzzedDataProvider& input) {
  ClusterOptions options{.monitor_count = 1, .node_count = 2};
  options.pool.pg_count = options.pool.replica_count = 2;
  options.node.pg.upload_scan_interval = options.node.pg.chunk_grace_period = 100ms;
  CheckedCluster cluster(/*seed=*/1, options, /*durability_check_fraction=*/0);
  const Epoch epoch = cluster.get_latest_map()->get_epoch();
  History& history = cluster.get_history();
  SimulatedClient& client = cluster.add_client();
  // Longer than any generated text.
  const ObjectName name{"an object that no request names"};
  RECKON_ASSERT(cluster.wait_for(history.put_object(client, name)));

  send_requests(cluster, input);
  cluster.run_for(3 * options.node.pg.upload_scan_interval);

  RECKON_ASSERT(cluster.wait_for(history.get_object(client, name)));
  RECKON_ASSERT(cluster.wait_for(history.put_object(client, name)));
  cluster.wait_until(check_convergence);
  RECKON_ASSERT(cluster.get_latest_map()->get_epoch() == epoch && check_all_disks(cluster));
}

}  // namespace reckon
