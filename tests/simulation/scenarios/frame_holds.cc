#include "simulation/scenarios/frame_holds.h"

namespace reckon::simulation {

bool FrameHold::matches_frame(const SentFrame& sent) const {
  const bool is_reply =
      sent.frame.kind == FrameKind::Reply || sent.frame.kind == FrameKind::ErrorReply;
  return sent.frame.type == type && is_reply == is_for_replies &&
         (!link.source || sent.source == &link.source->get_machine()) &&
         (!link.destination || sent.destination == &link.destination->get_machine());
}

FrameHolds::FrameHolds(SimulatedNetwork& network) : network_(network) {
  network.set_frame_filter([this](const SentFrame& sent) {
    for (FrameHold& hold : holds_) {
      if (hold.frame_count == hold.max_frame_count || !hold.matches_frame(sent)) continue;
      ++hold.frame_count;
      return FrameAction::Hold;
    }
    return FrameAction::Deliver;
  });
}

void FrameHolds::release_frames(FrameHold& hold) {
  hold.stop_holding();
  network_.release_held_frames(std::bind_front(&FrameHold::matches_frame, &hold));
}

void FrameHolds::stop_all_holds() {
  for (FrameHold& hold : holds_) hold.stop_holding();
}

}  // namespace reckon::simulation
