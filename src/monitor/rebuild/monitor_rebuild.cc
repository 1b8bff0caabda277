#include "monitor/rebuild/monitor_rebuild.h"

#include "common/event_counter.h"
#include "monitor/monitor_context.h"
#include "monitor/rebuild/state_rebuild.h"

namespace reckon {
namespace {

constexpr size_t kMaxListedPgCount = 10;
constexpr const char* kRefusalMessage = "`reckon monitor recover` is running";

// A rebuild keeps the numbers of its source's changes, and gives higher ones to later changes.
// Returns that of the last one below `end` that was not refused.
uint64_t get_last_change_number(const Survivor& survivor, uint64_t end = UINT64_MAX) {
  uint64_t number = 0;
  for (const AdminChange& change : survivor.state.get_change_log().entries) {
    if (!change.error && change.number < end) number = change.number;
  }
  return number;
}

// The first of `survivors` is that of --dir.
Result<void> check_survivors_agree(std::span<const Survivor> survivors) {
  const auto describe_directory = [&](const Survivor& survivor) {
    const auto index = &survivor - survivors.data();
    return index == 0 ? "--dir" : fmt::format("--survivor number {}", index);
  };
  for (const Survivor& later : survivors) {
    for (const Survivor& earlier : survivors) {
      if (earlier.last_position >= later.last_position ||
          later.history.accounts_for_commit(earlier.commit_position, earlier.history.lineages)) {
        continue;
      }
      return make_error(ErrorCode::Unsafe,
                        "{} lacks commits of {}, so one of them has run on an outdated copy; omit "
                        "that one, with an empty --dir if necessary",
                        describe_directory(later), describe_directory(earlier));
    }
  }
  return {};
}

Result<Survivor> load_most_recent_survivor(Scheduler& scheduler,
                                           std::span<FileSystem* const> directories) {
  std::vector<Survivor> survivors;
  for (FileSystem* const directory : directories) {
    Result<Survivor> survivor = load_survivor(scheduler, *directory);
    RECKON_RETURN_IF_ERROR(survivor);
    survivors.push_back(std::move(*survivor));
  }
  RECKON_RETURN_IF_ERROR(check_survivors_agree(survivors));
  std::map<uint64_t, Survivor> survivors_by_rebuild;
  Ballot promise;
  for (Survivor& survivor : survivors) {
    promise = std::max(promise, survivor.promised_ballot);
    Survivor& entry = survivors_by_rebuild[get_rebuild_number(survivor.last_position.ballot)];
    if (survivor.last_position > entry.last_position) entry = std::move(survivor);
  }
  // The position of a rebuilt state is the highest, however old its source was.
  Survivor most_recent;
  std::map<uint64_t, Duration> expiry_run_times;
  for (auto& [rebuild_number, survivor] : survivors_by_rebuild) {
    expiry_run_times[rebuild_number] = survivor.state.get_cluster_record().clocks.expiry_run_time;
    if (get_last_change_number(survivor) < get_last_change_number(most_recent)) continue;
    const uint64_t source_number =
        get_last_change_number(survivor, rebuild_number * kEpochsPerRebuild);
    if (source_number < get_last_change_number(most_recent) &&
        survivor.state.get_change_log().entries.size() < ChangeLog::kMaxEntryCount) {
      return make_error(ErrorCode::Unsafe,
                        "the directories from before and after an earlier `reckon monitor recover` "
                        "each have admin changes that the other lacks; pass only one kind, with an "
                        "empty --dir if necessary");
    }
    most_recent = std::move(survivor);
  }
  most_recent.promised_ballot = promise;
  most_recent.expiry_run_times = std::move(expiry_run_times);
  if (most_recent.committed_map) return most_recent;
  return make_error(ErrorCode::NotFound,
                    "no directory has a monitor's state; pass that of a surviving monitor, or a "
                    "backup of any age, as --dir or --survivor");
}

Result<void> add_lost_zone(RebuildOptions& options, const ClusterMap& map) {
  if (!options.lost_zone) return {};
  if (std::ranges::count(map.get_nodes(), *options.lost_zone, &NodeInfo::zone) == 0) {
    return make_error(ErrorCode::NotFound, "zone {:?} has no nodes at epoch {} of the survivor",
                      *options.lost_zone, map.get_epoch());
  }
  for (const NodeInfo& node : map.get_nodes()) {
    if (node.zone == options.lost_zone) options.lost_node_ids.insert(node.id);
  }
  return {};
}

KeyLookup make_key_lookup(const ClusterRecord& record) {
  std::vector<AccessKey> all_keys = record.access_keys.keys;
  std::ranges::copy(record.suspended_access.keys, std::back_inserter(all_keys));
  return [keys = std::move(all_keys)](std::string_view name) {
    const auto key = std::ranges::find(keys, name, &AccessKey::name);
    return key == keys.end() ? nullptr : std::make_shared<const AccessKey>(*key);
  };
}

std::string describe_pgs(std::span<const PgId> pgs) {
  return fmt::format("{} pgs, such as {}", pgs.size(),
                     fmt::join(pgs.first(std::min(pgs.size(), kMaxListedPgCount)), ", "));
}

// Names every loss, since --accept-data-loss accepts them all.
Result<void> check_no_data_loss(const RebuildSummary& summary) {
  std::vector<std::string> losses;
  if (!summary.quarantine_node_ids.empty()) {
    losses.push_back(fmt::format(
        "the quarantine on {} may have the last copy of some writes, which no store can bring back "
        "after this command; run `reckon node restore` where it works, copy the quarantines "
        "elsewhere, and then pass --accept-data-loss",
        format_node_ids(summary.quarantine_node_ids)));
  }
  if (!summary.incomplete_pgs.empty()) {
    losses.push_back(fmt::format(
        "no node that has reported holds all the writes of {}; start the nodes in --lost and those "
        "added recently, or pass --accept-data-loss to leave those writes unavailable for good",
        describe_pgs(summary.incomplete_pgs)));
  }
  if (!summary.unreported_pgs.empty()) {
    losses.push_back(
        fmt::format("no node has reported {}; start the nodes that were added recently, or pass "
                    "--accept-data-loss if these pgs have never served, to start them empty",
                    describe_pgs(summary.unreported_pgs)));
  }
  if (!summary.undecided_node_ids.empty()) {
    losses.push_back(fmt::format(
        "a node that failed under release 0.2 would discard its copy of its last writes, and the "
        "others may be corrupt; copy the directory of {} for `reckon node extract`, and then pass "
        "--accept-data-loss",
        format_node_ids(summary.undecided_node_ids)));
  }
  if (losses.empty()) return {};
  return make_error(ErrorCode::Unsafe, "{}", fmt::join(losses, "; in addition, "));
}

class MonitorRebuild {
 public:
  MonitorRebuild(const RebuildOptions& options, const Survivor& survivor, Scheduler& scheduler,
                 Transport& transport)
      : options_(options),
        survivor_(survivor),
        scheduler_(scheduler),
        survey_(survivor.committed_map, survivor.history, options.lost_node_ids),
        messenger_(scheduler, transport) {
    messenger_.register_handler<StoreReport>(
        {Role::Node}, [this](StoreReport report, const auto& responder) {
          responder.send_result(
              survey_.handle_report(std::move(report), responder.get_peer_key().name));
        });
    messenger_.register_handler<HeartbeatRequest>(
        {Role::Node}, [](const HeartbeatRequest& /*request*/, const auto& responder) {
          responder.send_result(make_error(ErrorCode::Unavailable, "{}", kRefusalMessage));
        });
    // Callers of the leader then retry as they do for a stopped monitor.
    messenger_.set_unhandled_error({ErrorCode::ConnectFailed, kRefusalMessage});
  }

  Task<Result<RebuildSummary>> rebuild_directory(FileSystem& directory) {
    // A node that no other node knows of is awaited only by this delay.
    co_await sleep_for(scheduler_, options_.monitor.paxos.witness_report_lifetime);
    RECKON_CO_RETURN_IF_ERROR(co_await wait_until(&StoreSurvey::check_complete));
    const uint64_t rebuild_number = 1 + std::max(survey_.get_highest_rebuild_number(),
                                                 get_rebuild_number(survivor_.promised_ballot));
    if (Result<RebuiltState> preview = build_state(rebuild_number);
        !preview || options_.is_dry_run) {
      co_return preview.map([](const RebuiltState& built) { return built.summary; });
    }

    // The round distinguishes this rebuild from a concurrent one with the same number.
    const Ballot ballot{rebuild_number * kGenerationsPerRebuild,
                        static_cast<uint32_t>(scheduler_.generate_random()), options_.monitor.id};
    survey_.start_fencing({ballot, paxos::kFirstIndex});
    RECKON_CO_RETURN_IF_ERROR(co_await wait_until(&StoreSurvey::check_fenced));
    // Further nodes may have reported meanwhile.
    const Result<RebuiltState> built = build_state(rebuild_number);
    RECKON_CO_RETURN_IF_ERROR(built);
    RECKON_CO_RETURN_IF_ERROR(paxos::write_first_snapshot(
        directory, ballot, make_members(built->summary.monitors), built->state.save_snapshot()));
    RECKON_COUNT_EVENT("monitor_state_rebuilt");
    co_return built->summary;
  }

 private:
  Task<Result<void>> wait_until(Result<void> (StoreSurvey::*check)() const) {
    const MonotonicTime deadline = scheduler_.get_time() + options_.timeout;
    while (true) {
      Result<void> result = (survey_.*check)();
      if (!has_error_code(result, ErrorCode::Unavailable) || scheduler_.get_time() >= deadline) {
        co_return result;
      }
      co_await sleep_for(scheduler_, options_.monitor.paxos.tick_interval);
    }
  }

  Result<RebuiltState> build_state(uint64_t rebuild_number) const {
    Result<RebuiltState> built = rebuild_state(options_, survivor_, survey_, rebuild_number);
    RECKON_RETURN_IF_ERROR(built);
    if (!options_.accepts_data_loss) RECKON_RETURN_IF_ERROR(check_no_data_loss(built->summary));
    return built;
  }

  const RebuildOptions& options_;
  const Survivor& survivor_;
  Scheduler& scheduler_;
  StoreSurvey survey_;
  Messenger messenger_;
};

}  // namespace

Task<Result<RebuildSummary>> rebuild_monitor(
    RebuildOptions options, Scheduler& scheduler, Transport& transport, FileSystem& directory,
    std::vector<std::unique_ptr<FileSystem>> other_survivors) {
  std::vector<FileSystem*> directories(1, &directory);
  for (const auto& other : other_survivors) directories.push_back(other.get());
  const Result<Survivor> survivor = load_most_recent_survivor(scheduler, directories);
  RECKON_CO_RETURN_IF_ERROR(survivor);
  RECKON_CO_RETURN_IF_ERROR(add_lost_zone(options, *survivor->committed_map));
  const Result<ClusterRecord> record = merge_access_keys(options, *survivor);
  RECKON_CO_RETURN_IF_ERROR(record);

  MonitorRebuild rebuild(options, *survivor, scheduler, transport);
  RECKON_CO_RETURN_IF_ERROR(transport.listen({options.monitor.id, options.monitor.listen_address},
                                             make_key_lookup(*record)));
  co_return co_await rebuild.rebuild_directory(directory);
}

}  // namespace reckon
