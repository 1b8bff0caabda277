#pragma once

#include <absl/container/flat_hash_map.h>

#include "datagram/reassembler.h"
#include "datagram/replay_filter.h"
#include "datagram/seed_service.h"
#include "protocol/ticket_messages.h"
#include "rpc/messenger.h"

namespace reckon::datagram {

// Calls storage nodes with datagrams, under one ticket. It never repeats a call. Not thread-safe.
// No callback runs inside the call that registers it, or after destruction.
class DatagramClient {
 public:
  // A later refusal may only show that the request has expired in a queue.
  static constexpr Duration kMaxRefusalDelay = kRequestValidity / 3;

  struct Target {
    NodeId node_id;
    BootId boot_id;
    const Address& address;
    // The caller's estimate.
    ClusterTime cluster_time;
  };

  // The transport of `messenger` must have no other DatagramClient.
  DatagramClient(Scheduler& scheduler, Messenger& messenger);
  DatagramClient(const DatagramClient&) = delete;
  ~DatagramClient();

  bool has_ticket(MonotonicTime time) const { return ticket_ && time < ticket_->expiry_time; }
  // Returns whether the ticket is absent, expired or refused, and none has just been requested.
  bool is_ticket_due(MonotonicTime time) const {
    return (!has_ticket(time) || was_refused_) && time >= next_ticket_request_time_;
  }
  // Uses the connection to `server` on Channel::Data.
  void request_ticket(const Destination& server);
  // For a ticket that another reply has carried.
  void store_ticket(const TicketRequest::Reply& reply);

  // Asks a monitor or a storage node for seeds, which needs no ticket. `on_seeds` runs only after a
  // reply.
  void request_seeds(const Address& server, Callback<SeedRequest::Reply> on_seeds);

  // Whether any call has had an authentic reply.
  bool has_received_reply() const { return has_received_reply_; }
  // Returns whether a call has had one since the last refusal.
  bool is_ticket_accepted() const { return is_ticket_accepted_; }
  uint64_t get_call_count() const { return call_count_; }

  // Calls `on_reply` once, with the reply or the node's error. Timeout means that none has arrived,
  // and ProtocolError that the request needs a connection. After both, the node may have executed
  // it or may still do so, once. Requires that has_ticket() has been true.
  template <typename Request, typename Function>
  void call(const Target& target, const Request& request, Duration timeout, Function on_reply) {
    call_with_frame(target, build_frame(FrameKind::Request, Request::kType, 0, request), timeout,
                    [on_reply = std::move(on_reply)](const Result<Bytes>& body) mutable {
                      using Reply = typename Request::Reply;
                      on_reply(body ? decode<Reply>(*body) : Result<Reply>(forward_error(body)));
                    });
  }

  void call_with_frame(const Target& target, Frame request, Duration timeout,
                       Callback<const Result<Bytes>&> on_reply) {
    start_call(ticket_, target, std::move(request), timeout, std::move(on_reply));
  }

  // Has the same requirement. A refusal or a loss goes unnoticed.
  void send_notice(const Target& target, Frame notice);

  // For a process in which a DatagramServer has replaced this object as the host's receiver.
  void handle_datagram(std::string_view datagram);

 private:
  struct Ticket {
    uint64_t key_id = 0;
    RandomId id{};
    std::string key_name;
    TicketSecret secret;
    MonotonicTime expiry_time;
  };

  struct Call {
    std::shared_ptr<const Ticket> ticket;
    NodeId node_id;
    MonotonicTime send_time;
    TimerId timer;
    Callback<const Result<Bytes>&> on_reply;
  };

  void start_call(std::shared_ptr<const Ticket> ticket, const Target& target, Frame request,
                  Duration timeout, Callback<const Result<Bytes>&> on_reply);
  void resolve_and_send(std::shared_ptr<const Ticket> ticket, const Target& target,
                        const RandomId& request_id, Frame request);
  // Returns false if `request` is too large.
  bool send_request(const UdpEndpoint& node, const Ticket& ticket, const RandomId& request_id,
                    RequestFields fields, const Frame& request);
  // Both have no effect if the call has finished.
  void finish_call(const RandomId& request_id, const Result<Bytes>& body);
  void refuse_call(const RandomId& request_id);

  Scheduler& scheduler_;
  Messenger& messenger_;
  DatagramHost& host_;
  std::shared_ptr<const Ticket> ticket_;
  // Whether a node has refused a request under `ticket_` since the last reply.
  bool was_refused_ = false;
  bool is_ticket_accepted_ = false;
  MonotonicTime next_ticket_request_time_ = MonotonicTime::min();
  absl::flat_hash_map<RandomId, Call> calls_;
  Reassembler reassembler_;
  bool has_received_reply_ = false;
  uint64_t call_count_ = 0;
  LifetimeGuard guard_;
};

}  // namespace reckon::datagram
