// The CPU time of one operation in the client core, over a transport that costs nothing.

#include <benchmark/benchmark.h>

#include "client/client_core.h"
#include "common/assertion.h"
#include "map/map_update.h"
#include "map/synthetic_map.h"
#include "net/tls_transport.h"

namespace reckon {
namespace {

// Lets the benchmark answer the last request.
class ReplayTransport final : public Transport {
 public:
  explicit ReplayTransport(EventLoop& loop) : unused_transport_(loop, {}) {}

  DatagramHost& get_datagram_host() override { return unused_transport_.get_datagram_host(); }
  void set_handler(TransportHandler* handler) override { handler_ = handler; }
  Result<void> listen(const Destination&, KeyLookup) override { return {}; }
  ConnectionId connect(const Destination&, Channel) override { return {}; }
  bool is_connected(const Destination&, Channel) const override { return true; }
  void send(ConnectionId, Frame frame) override { call_id_ = frame.call_id; }
  void close(ConnectionId) override {}
  void close_revoked_connections() override {}
  std::string get_peer_host(ConnectionId) const override { return {}; }
  bool is_stalled(ConnectionId) const override { return false; }
  size_t get_partial_frame_size(ConnectionId /*connection*/) const override { return 0; }
  void close_stalled_connections(const Destination&) override {}
  void set_reverse_connection(const Destination&, ConnectionId) override {}
  std::optional<ConnectionId> find_reverse_connection(const Destination&) const override {
    return {};
  }

  void deliver_reply(const Bytes& body) {
    handler_->handle_frame({}, nullptr, {FrameKind::Reply, {}, call_id_, body});
  }

 private:
  TlsTransport unused_transport_;
  TransportHandler* handler_ = nullptr;
  uint64_t call_id_ = 0;
};

// Calls `start_operation(client, key, on_done)` with keys in all 32,768 pgs of 600 nodes.
template <typename Body, typename Function>
void measure_operation(benchmark::State& state, const Body& reply_body, Function start_operation) {
  EventLoop loop;
  ReplayTransport transport(loop);
  Messenger messenger(loop, transport);
  ClientContext context(loop, messenger, {});
  ClientCore client(context);
  const MapPointer map = *make_synthetic_map({});
  client.get_router().get_session().map_tracker.handle_header(
      {map->get_stamp(), encode_full_map(*map)}, loop.get_time());
  const Bytes reply = encode(ClientReply<Body>{{map->get_stamp()}, reply_body});
  std::vector<std::string> keys(1 << 17);
  for (size_t index = 0; index < keys.size(); ++index) {
    keys[index] = fmt::format("live/channel/{:08}.ts", index);
  }

  size_t success_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    start_operation(client, keys[success_count % keys.size()],
                    [&](const auto& result) { success_count += result ? 1 : 0; });
    transport.deliver_reply(reply);
  }
  RECKON_ASSERT(std::cmp_equal(success_count, state.iterations()));
}

const Bytes kData = Bytes::from_string(std::string(4 * kKiB, 'x'));

void measure_get(benchmark::State& state) {
  measure_operation(state, ReadResult{{1, ObjectKind::Inline, kData.size()}, {}, kData},
                    [](ClientCore& client, const std::string& key, auto on_done) {
                      client.get("default", key, {}, on_done);
                    });
}

void measure_put(benchmark::State& state) {
  measure_operation(state, MutationResult{.sequence = 1},
                    [](ClientCore& client, const std::string& key, auto on_done) {
                      client.put("default", key, kData, {}, on_done);
                    });
}

BENCHMARK(measure_get);
BENCHMARK(measure_put);

}  // namespace
}  // namespace reckon
