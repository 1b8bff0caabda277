#include "node/reply_header_builder.h"

#include "common/event_counter.h"

namespace reckon {
namespace {

constexpr size_t kMaxRecipientCount = 65536;
constexpr Duration kMinReportedSyncLatency = 10ms;

}  // namespace

ReplyHeaderBuilder::ReplyHeaderBuilder(Duration resend_interval, Scheduler& scheduler,
                                       const MapFollower& maps, const ClusterClock& clock)
    : resend_interval_(resend_interval), maps_(maps), clock_(clock), expiry_timer_(scheduler) {}

void ReplyHeaderBuilder::record_write_delay(Duration delay) {
  sync_latency_ =
      std::max(std::chrono::floor<std::chrono::milliseconds>(delay), sync_latency_ * 7 / 8);
  if (sync_latency_ < kMinReportedSyncLatency) sync_latency_ = {};
}

ReplyHeader ReplyHeaderBuilder::build_bare_header() const {
  return {.map_stamp = maps_.get_map() ? maps_.get_history().get_stamp() : MapStamp{},
          .cluster_time = clock_.get_time(),
          .slow_nodes = slow_nodes_,
          .sync_latency = sync_latency_};
}

ReplyHeader ReplyHeaderBuilder::build_header(const RequestHeader& request,
                                             ConnectionId connection) {
  ReplyHeader header = build_bare_header();
  const Epoch epoch = header.map_stamp.epoch;
  if (request.map_stamp.epoch >= epoch) return header;

  if (epoch != recipients_epoch_ || !expiry_timer_.is_running() ||
      recipients_.size() >= kMaxRecipientCount) {
    recipients_.clear();
    recipients_epoch_ = epoch;
    expiry_timer_.start(resend_interval_, [this] { recipients_.clear(); });
  }
  if (recipients_.emplace(connection, request.client_id).second) {
    header.map_update = maps_.get_history().make_client_update(request.map_stamp.epoch);
  } else {
    RECKON_COUNT_EVENT("node_map_update_suppressed");
  }
  return header;
}

}  // namespace reckon
