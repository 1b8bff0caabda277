#include "sdk/shared_client_state.h"

#include "map/map_update.h"

namespace reckon {

void SharedClientState::synchronize_loop(ClientLoop& loop) {
  publish_updates(loop);
  if (loop.core.get_map_stamp().epoch.value < epoch_) install_map(loop);
  if (loop.shared_ticket_expiry_time < ticket_expiry_time_.load()) install_ticket(loop);
}

void SharedClientState::publish_updates(ClientLoop& loop) {
  const MapTracker& tracker = loop.core.get_router().get_session().map_tracker;
  const net::Ticket* const ticket = loop.transport.get_tickets().find_ticket();
  const auto has_newer_map = [&] { return tracker.get_stamp().epoch.value > epoch_; };
  const auto has_newer_ticket = [&] {
    return ticket != nullptr && ticket->expiry_time > ticket_expiry_time_.load();
  };
  if (!has_newer_map() && !has_newer_ticket()) return;

  const std::lock_guard lock(mutex_);
  if (has_newer_ticket()) {
    ticket_ = *ticket;
    ticket_expiry_time_ = loop.shared_ticket_expiry_time = ticket->expiry_time;
  }
  if (has_newer_map()) {
    map_ = loop.core.get_map();
    time_sample_ = tracker.get_time_sample();
    epoch_ = tracker.get_stamp().epoch.value;
    node_count_ = map_->get_nodes().size();
  }
}

// The loop receives the map in the form in which a node would send it. The cluster time keeps its
// age, since the cluster may have had an outage meanwhile.
void SharedClientState::install_map(ClientLoop& loop) {
  std::unique_lock lock(mutex_);
  const ReplyHeader header{map_->get_stamp(), encode_full_map(*map_)};
  const MapTracker::TimeSample time_sample = time_sample_;
  lock.unlock();
  MapTracker& tracker = loop.core.get_router().get_session().map_tracker;
  tracker.record_time_sample(time_sample);
  tracker.handle_header(header, loop.event_loop.get_time());
}

void SharedClientState::install_ticket(ClientLoop& loop) {
  const std::lock_guard lock(mutex_);
  loop.shared_ticket_expiry_time = ticket_.expiry_time;
  if (loop.event_loop.get_time() < ticket_.expiry_time) {
    loop.transport.get_tickets().set_ticket(ticket_);
  }
}

}  // namespace reckon
