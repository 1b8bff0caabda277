// Three Paxos replicas on one thread, with TLS over loopback and durable writes under $TMPDIR.

#include <benchmark/benchmark.h>

#include <list>

#include "common/assertion.h"
#include "disk/posix_file_system.h"
#include "net/tls_transport.h"
#include "paxos/replica.h"

namespace reckon::paxos {
namespace {

constexpr uint32_t kFirstPort = 13'000;
constexpr size_t kCommandSize = 100;

// Stops the loop when it starts leading.
class StatelessMonitor final : public StateMachine {
 public:
  StatelessMonitor(EventLoop& loop, const std::filesystem::path& directory, const Options& options)
      : loop_(loop),
        file_system_(open_posix_file_system(loop, directory).value()),
        replica_(loop, messenger_, *file_system_, *this, options) {
    create_replica_directory(*file_system_, options.seed_members, {}).map_error(abort_on_error);
    transport_
        .listen({options.id, options.seed_members.at(options.id)},
                [this](std::string_view) { return key_; })
        .map_error(abort_on_error);
    replica_.start().map_error(abort_on_error);
  }

  Replica& get_replica() { return replica_; }

  Bytes apply_command(const Bytes& /*command*/) override { return {}; }
  void skip_identifiers(uint64_t /*count*/) override {}
  paxos::SnapshotEncoder capture_snapshot() const override {
    return [] { return Bytes(); };
  }
  Result<void> load_snapshot(const Bytes& /*snapshot*/) override { return {}; }
  WitnessSet get_witnesses() const override { return {}; }
  void start_leading() override { loop_.stop(); }
  void stop_leading() override {}

 private:
  static void abort_on_error(const Error& error) { RECKON_ASSERT(false, "{}", error.message); }

  EventLoop& loop_;
  std::shared_ptr<const AccessKey> key_ = std::make_shared<AccessKey>(
      "benchmark", std::string(AccessKey::kSecretSize, 's'), Role::Monitor);
  std::unique_ptr<FileSystem> file_system_;
  TlsTransport transport_{loop_, *key_};
  Messenger messenger_{loop_, transport_};
  Replica replica_;
};

// One iteration proposes `state.range(0)` commands at once and waits until all have committed.
void commit_burst(benchmark::State& state) {
  EventLoop loop;
  const auto directory = std::filesystem::temp_directory_path() /
                         fmt::format("reckon-paxos-{:x}", loop.generate_random());
  Members members;
  for (uint32_t id = 0; id < 3; ++id) {
    members[MonitorId{id}] = fmt::format("127.0.0.1:{}", kFirstPort + id);
  }
  std::list<StatelessMonitor> monitors;
  for (const auto& [id, address] : members) {
    monitors.emplace_back(loop, directory / std::to_string(id.value), Options{id, members});
  }
  RECKON_ASSERT(loop.run());
  Replica& leader = std::ranges::find_if(monitors, [](StatelessMonitor& monitor) {
                      return monitor.get_replica().is_leader();
                    })->get_replica();

  const Bytes command = Bytes::from_string(std::string(kCommandSize, 'c'));
  while (state.KeepRunning()) {
    int64_t pending_count = state.range(0);
    for (int64_t count = 0; count < state.range(0); ++count) {
      leader.propose(command, [&](const Result<Bytes>& result) {
        RECKON_ASSERT(result, "{}", result.error().message);
        if (--pending_count == 0) loop.stop();
      });
    }
    RECKON_ASSERT(loop.run());
  }
  state.SetItemsProcessed(state.iterations() * state.range(0));
  monitors.clear();
  std::filesystem::remove_all(directory);
}
BENCHMARK(commit_burst)
    ->Arg(1)
    ->Arg(100)
    ->Arg(30'000)
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace reckon::paxos
