#include "node/monitor_client.h"

#include <spdlog/spdlog.h>

#include "common/event_counter.h"
#include "map/map_update.h"
#include "protocol/feature_level_messages.h"
#include "protocol/rebuild.h"

namespace reckon {

MonitorClient::MonitorClient(const NodeOptions& options, StoreId store_id, Scheduler& scheduler,
                             Messenger& messenger, WitnessFile& witness)
    : options_(options),
      store_id_(store_id),
      scheduler_(scheduler),
      messenger_(messenger),
      witness_(witness),
      process_nonce_(scheduler.generate_random()),
      addresses_(options.monitor_addresses),
      leader_(scheduler, messenger, addresses_),
      report_timer_(scheduler) {
  messenger_.register_handler<PersistCommitStampRequest>(
      {Role::Node, Role::Monitor},
      [this](const PersistCommitStampRequest& request, auto responder) {
        persist_tasks_.spawn(
            forward_result(persist_commit_stamp(request.stamp),
                           [responder](bool is_admitted) { responder.send_reply({is_admitted}); }));
      });
  messenger_.register_handler<GetZoneRequest>(
      {Role::Monitor},
      [this](GetZoneRequest, const auto& responder) { responder.send_reply(options_.zone); });
  witness_.set_lineage_listener(std::bind_front(&MonitorClient::start_verification, this));
}

void MonitorClient::start_verification(const CommitStamp& stamp) {
  if (verification_task_.get_task_count() == 0) verification_task_.spawn(verify_lineage(stamp));
}

Task<void> MonitorClient::verify_lineage(CommitStamp stamp) {
  CheckCommitRequest request{options_.node_id, witness_.get_state().highest_commit};
  if (witness_.has_current_ancestors()) request.ancestors = witness_.get_ancestors();
  const auto reply = co_await leader_.call_leader(request, {options_.leader_timeout});
  if (reply) {
    if (!witness_.admit_verified_stamp(reply->commit_stamp)) co_return;
    witness_.set_ancestors(reply->body);
    std::ignore = witness_.rewrite_state();
    co_return;
  }
  // Monitors from before a rebuild are only ignored, because the rebuilt ones will replace them.
  if (follows_rebuild(request.highest_commit.ballot, stamp.ballot)) co_return;
  if (reply.error().code == ErrorCode::Unsafe) {
    RECKON_COUNT_EVENT("node_has_commit_that_monitors_lack");
    co_return scheduler_.stop_with_error(reply.error());
  }
  // Monitors before release 0.4 do not know the request.
  if (reply.error().code != ErrorCode::ProtocolError) co_return;
  if (!co_await do_members_run_earlier_release(std::move(request))) co_return;
  if (const Result<void> supported = check_min_feature_level(feature_level_); !supported) {
    co_return scheduler_.stop_with_error(supported.error());
  }
  scheduler_.stop_with_error(
      {ErrorCode::Unsafe,
       fmt::format("storage node {} has seen feature level {}, but the monitors run an earlier "
                   "release, so their directories are outdated; upgrade them and start them on "
                   "their current directories, or run `reckon monitor recover`",
                   options_.node_id, feature_level_)});
}

Task<bool> MonitorClient::do_members_run_earlier_release(CheckCommitRequest request) {
  const LeaderRequest<CheckCommitRequest> message{std::move(request)};
  std::map<Address, Future<Result<LeaderRequest<CheckCommitRequest>::Reply>>> calls;
  for (const Address& address : member_addresses_) {
    calls[address] = messenger_.call(address, message, {options_.leader_timeout});
  }
  size_t earlier_count = 0;
  for (const auto& [address, call] : calls) {
    const auto reply = co_await call;
    if (reply) leader_.set_monitor(address);
    earlier_count += has_error_code(reply, ErrorCode::ProtocolError);
  }
  co_return 2 * earlier_count > calls.size();
}

Result<void> MonitorClient::add_report_addresses(const MapUpdate& saved_map) {
  const Result<MapPointer> map = apply_map_update(nullptr, saved_map);
  RECKON_RETURN_IF_ERROR(map);
  if (!*map) return {};
  feature_level_ = (*map)->get_feature_level();
  member_addresses_ = list_monitor_addresses(**map);
  return {};
}

void MonitorClient::update_addresses(const ClusterMap& map) {
  member_addresses_ = list_monitor_addresses(map);
  feature_level_ = map.get_feature_level();
  // A node that is new, or comes from release 0.3, has not changed its lineage yet.
  if (!witness_.has_current_ancestors()) start_verification(witness_.get_state().highest_commit);
  if (addresses_ == member_addresses_) return;
  addresses_ = member_addresses_;
  leader_.set_monitor_addresses(addresses_);
}

Task<bool> MonitorClient::persist_commit_stamp(CommitStamp stamp) {
  if (!witness_.admit_stamp(stamp)) co_return false;
  co_await witness_.sync_state();
  co_return true;
}

Task<Result<PgRecord>> MonitorClient::activate_pg(MapPointer map, ActivatePgRequest request) {
  Result<LeaderReply<PgRecord>> reply = co_await get_witnessed_reply(request);
  RECKON_CO_RETURN_IF_ERROR(reply);
  const bool has_won = reply->body.get_latest_activation().id == request.activation.id;
  if (has_won && !reply->is_fully_replicated) {
    RECKON_COUNT_EVENT("node_activation_witnessed");
    RECKON_CO_RETURN_IF_ERROR(co_await replicate_commit_stamp(map, request.activation.members));
  }
  co_return std::move(reply->body);
}

Task<Result<void>> MonitorClient::replicate_commit_stamp(MapPointer map,
                                                         std::vector<Member> members) {
  const PersistCommitStampRequest request{witness_.get_state().highest_commit};
  std::vector<Future<Result<PersistCommitStampRequest::Reply>>> calls;
  for (const Member& member : members) {
    if (member.node_id == options_.node_id) continue;
    calls.push_back(messenger_.call({member.node_id, map->find_node(member.node_id)->address},
                                    request, {options_.pg.peering_timeout}));
  }
  for (const auto& call : calls) {
    const auto reply = co_await call;
    RECKON_CO_RETURN_IF_ERROR(reply);
    if (!reply->is_admitted) {
      co_return make_error(ErrorCode::Unavailable, "a member has witnessed a later cold start");
    }
  }
  co_return {};
}

Task<Result<RegisterNodeRequest::Reply>> MonitorClient::register_node() {
  RegisterNodeRequest request{.cluster_id = options_.cluster_id,
                              .node = make_node_info(options_, store_id_),
                              .process_nonce = process_nonce_,
                              .mount_point = options_.mount_point};
  request.key_name = options_.key_name;
  while (true) {
    const auto reply = co_await call_leader(request);
    if (reply) {
      if (reply->is_registered) {
        spdlog::info("the monitors accepted mount_point={:?}", options_.mount_point.path);
        co_return reply;
      }
      request.previous_boot_id = reply->boot_id;
    } else if (reply.error().code == ErrorCode::AlreadyExists ||
               reply.error().code == ErrorCode::InvalidArgument) {
      co_return make_error(reply.error().code, "the monitors refused storage node {}: {}",
                           options_.node_id, reply.error().message);
    } else {
      spdlog::warn("registration failed and will be retried: {}", reply.error().message);
      co_await sleep_for(scheduler_, options_.heartbeat_interval);
    }
  }
}

void MonitorClient::schedule_witness_reports() {
  report_timer_.start(options_.witness_report_interval, [this] {
    if (report_task_.get_task_count() == 0) report_task_.spawn(report_witness_state());
    schedule_witness_reports();
  });
}

Task<void> MonitorClient::report_witness_state() {
  co_await witness_.sync_state();
  const WitnessReport report{options_.node_id, store_id_, witness_.get_durable_state()};
  std::set<Address> addresses(member_addresses_.begin(), member_addresses_.end());
  addresses.insert(addresses_.begin(), addresses_.end());
  for (const Address& address : addresses) {
    messenger_.call(address, report, {options_.leader_timeout, Channel::Control},
                    [this](const Result<WitnessReply>& reply) {
                      if (reply) handle_witness_reply(*reply);
                    });
  }
}

void MonitorClient::handle_witness_reply(const WitnessReply& reply) {
  if (reply.min_generation <= witness_.get_state().min_generation) return;
  RECKON_COUNT_EVENT("node_witnessed_cold_start");
  spdlog::info("witnessing a monitor cold start generation={}", reply.min_generation);
  witness_.raise_min_generation(reply.min_generation);
  report_task_.spawn(report_witness_state());
}

}  // namespace reckon
