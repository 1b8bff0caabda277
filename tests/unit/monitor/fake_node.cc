#include "unit/monitor/fake_node.h"

#include "protocol/replica_messages.h"

namespace reckon {

FakeNode::FakeNode(SimulatedProcess& process, RegisterNodeRequest registration,
                   std::vector<Address> monitor_addresses)
    : process_(process),
      registration_(std::move(registration)),
      monitor_addresses_(std::move(monitor_addresses)),
      leader_(process, process.get_messenger(), monitor_addresses_) {
  RECKON_ASSERT(process.get_transport().listen({registration_.node.id, registration_.node.address},
                                               find_test_key));
  process.get_messenger().register_handler<ProbeRequest>(
      {Role::Monitor}, [this](ProbeRequest /*request*/, const auto& responder) {
        responder.send_reply({registration_.node.id, boot_id_});
      });
  process.get_messenger().register_handler<PersistCommitStampRequest>(
      {Role::Monitor}, [this](PersistCommitStampRequest /*request*/, const auto& responder) {
        responder.send_reply({.is_admitted = is_witness});
      });
  // Confirms every range that a pg record can list for this store.
  process.get_messenger().register_handler<SummarizeReplicasRequest>(
      {Role::Monitor}, [this](const SummarizeReplicasRequest& request, const auto& responder) {
        SummarizeReplicasRequest::Reply reply{registration_.node.store_id};
        for (const PgId pg : request.pgs) {
          reply.replicas.push_back({pg, {Epoch{UINT64_MAX}}});
          reply.replicas.back().intact_claims.add({0, UINT32_MAX});
          if (replica_summary) reply.replicas.back() = *replica_summary;
        }
        responder.send_reply(reply);
      });
  tasks_.spawn(register_process());
  tasks_.spawn(send_heartbeats());
}

Task<void> FakeNode::register_process() {
  while (boot_id_ == BootId{} && !registration_error_) {
    const auto reply = co_await leader_.call_leader(registration_, {});
    if (!reply) {
      registration_error_ = reply.error();
    } else if (reply->body.is_registered) {
      boot_id_ = reply->body.boot_id;
    } else {
      registration_.previous_boot_id = reply->body.boot_id;
    }
  }
}

Task<void> FakeNode::send_heartbeats() {
  size_t monitor_index = registration_.node.id.value;
  while (true) {
    const MonotonicTime previous_expiry = lease_expiry_;
    process_.get_messenger().call(
        monitor_addresses_[fixed_monitor_index.value_or(monitor_index % monitor_addresses_.size())],
        HeartbeatRequest{registration_.cluster_id, registration_.node.id, boot_id_,
                         history_.get_stamp(), cluster_time, access_keys_.version, report},
        {1s, Channel::Control},
        [this, send_time = process_.get_time()](const Result<HeartbeatReply>& reply) {
          if (reply) handle_reply(*reply, send_time);
        });
    co_await sleep_for(process_, 100ms);
    if (lease_expiry_ == previous_expiry) ++monitor_index;
  }
}

void FakeNode::handle_reply(const HeartbeatReply& reply, MonotonicTime send_time) {
  RECKON_ASSERT(history_.apply_update(reply.map_update));
  cluster_time = std::max(cluster_time, reply.cluster_time);
  if (reply.access_keys) access_keys_ = *reply.access_keys;
  if (reply.lease) lease_expiry_ = std::max(lease_expiry_, send_time + reply.lease->duration);
}

}  // namespace reckon
