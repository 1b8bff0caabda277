#pragma once

#include "datagram/datagram_client.h"
#include "node/map_follower.h"
#include "protocol/cluster_clock.h"

namespace reckon {

// Sends small messages as datagrams to the peers that get few. On a mostly idle connection, each
// message would need a further packet for its acknowledgement. See journal/peer-datagrams.md.
//
// A peer first gets a request on both media, as a trial. It gets datagrams alone from its reply to
// that one until a reply is late or missing.
class PeerDatagramSender final : private DatagramSender {
 public:
  // Below TCP's minimum retransmission timeout, so a loss costs no more than on the connection.
  static constexpr Duration kReplyTimeout = 150ms;
  static constexpr Duration kTrialInterval = 10s;
  // Requests per second to one peer. Beyond it, the connection batches them, acknowledges them with
  // later data, and controls congestion.
  static constexpr uint32_t kMaxRequestRate = 32;

  PeerDatagramSender(Messenger& messenger, const MapFollower& maps, const ClusterClock& clock);
  ~PeerDatagramSender() override { messenger_.set_datagram_sender(nullptr); }

  void handle_reply_datagram(std::string_view datagram) { client_.handle_datagram(datagram); }

 private:
  struct Peer {
    bool has_passed_trial = false;
    MonotonicTime next_trial_time = MonotonicTime::min();
    // The requests since `period_start_time`, and whether that or the preceding second had too
    // many.
    MonotonicTime period_start_time;
    uint32_t request_count = 0;
    bool is_busy = false;

    void count_request(MonotonicTime time);
  };

  bool try_send_request(NodeId node_id, const Frame& request,
                        Callback<const Result<Bytes>&> on_reply) override;
  bool try_send_notice(NodeId node_id, const Frame& notice) override;
  // Returns nothing unless the node can get datagrams now. Requests a ticket if one is due.
  std::optional<datagram::DatagramClient::Target> prepare_target(NodeId node_id,
                                                                 MonotonicTime time);
  void record_reply(NodeId node_id, const Result<Bytes>& reply);

  Messenger& messenger_;
  Scheduler& scheduler_;
  const MapFollower& maps_;
  const ClusterClock& clock_;
  absl::flat_hash_map<NodeId, Peer> peers_;
  datagram::DatagramClient client_;
};

}  // namespace reckon
