#include "monitor/admin/feature_level_gate.h"

#include <spdlog/spdlog.h>

#include "monitor/state/state_draft.h"
#include "protocol/feature_level_messages.h"

namespace reckon {
namespace {

constexpr Duration kLevelCheckInterval = 100ms;
constexpr Duration kReleaseProbeTimeout = 1s;

}  // namespace

bool FeatureLevelGate::is_level_supported() const {
  const MapPointer& map = context_.state.get_map();
  return map && map->get_feature_level() >= kMinFeatureLevel;
}

void FeatureLevelGate::start_leading(Callback<> on_ready) {
  if (is_level_supported()) return on_ready();
  leader_task_.spawn(raise_level(std::move(on_ready)));
}

Task<void> FeatureLevelGate::check_until_supported() {
  while (!is_level_supported()) {
    // A monitor that is still catching up may only lack the commit of a finalization.
    if (!context_.replica.is_leader() && context_.replica.get_status().is_current) {
      const Result<void> checked = co_await check_no_earlier_release();
      if (!checked && !is_level_supported()) {
        co_return context_.scheduler.stop_with_error(checked.error());
      }
    }
    co_await sleep_for(context_.scheduler, kLevelCheckInterval);
  }
}

Task<void> FeatureLevelGate::raise_level(Callback<> on_ready) {
  co_await wait_for_iteration_end(context_.scheduler);
  while (!is_level_supported()) {
    const Result<void> checked = co_await check_no_earlier_release();
    StateDraft draft(context_.state);
    const Result<void> edited =
        checked.and_then([&] { return draft.edit_map().set_feature_level(kMinFeatureLevel); });
    if (!edited) co_return context_.scheduler.stop_with_error(edited.error());
    spdlog::info("raising the feature level from {} to {}",
                 context_.state.get_map()->get_feature_level(), kMinFeatureLevel);
    StateChange change = draft.build_change().value_or(StateChange());
    if (!co_await context_.commit_command(std::move(change))) {
      co_await sleep_for(context_.scheduler, kLevelCheckInterval);
    }
  }
  on_ready();
}

Task<Result<void>> FeatureLevelGate::check_no_earlier_release() {
  const MapPointer map = context_.state.get_map();
  std::map<std::string, Future<Result<FeatureLevel>>> calls;
  const auto probe_daemon = [&](const std::string& name, const Destination& destination) {
    calls[name] = context_.messenger.call(destination, GetMaxFeatureLevelRequest{},
                                          {kReleaseProbeTimeout, Channel::Control});
  };
  for (const MonitorInfo& monitor : map->get_monitors()) {
    probe_daemon(fmt::format("monitor {}", monitor.id), {monitor.id, monitor.address});
  }
  for (const NodeInfo& node : map->get_nodes()) {
    probe_daemon(fmt::format("node {}", node.id), {node.id, node.address});
  }
  for (const auto& [name, call] : calls) {
    const Result<FeatureLevel> level = co_await call;
    if (!level || *level >= kMaxFeatureLevel) continue;
    co_return make_error(ErrorCode::Unsafe, "{} runs an earlier release, and {}", name,
                         check_min_feature_level(map->get_feature_level()).error().message);
  }
  co_return {};
}

}  // namespace reckon
