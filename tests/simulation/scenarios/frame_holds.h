#pragma once

#include <deque>

#include "simulation/cluster/simulated_server.h"

namespace reckon::simulation {

// A null end matches any machine.
struct Link {
  const SimulatedServer* source = nullptr;
  const SimulatedServer* destination = nullptr;
};

// Delays the frames of one message type on `link`. Frames that are never released are lost.
struct FrameHold {
  MessageType type;
  bool is_for_replies = false;
  Link link;
  size_t max_frame_count = SIZE_MAX;
  size_t frame_count = 0;

  bool matches_frame(const SentFrame& sent) const;
  // Later frames pass, and the held ones stay held.
  void stop_holding() { max_frame_count = frame_count; }
};

// Owns the frame filter of a network.
class FrameHolds {
 public:
  explicit FrameHolds(SimulatedNetwork& network);
  ~FrameHolds() { network_.set_frame_filter(nullptr); }

  FrameHold& add_hold(const FrameHold& hold) { return holds_.emplace_back(hold); }

  // `Message` is a request or a notice.
  template <typename Message>
  FrameHold& hold_messages(Link link = {}) {
    return add_hold({Message::kType, false, link});
  }

  template <typename Request>
  FrameHold& hold_replies(Link link = {}) {
    return add_hold({Request::kType, true, link});
  }

  // Ends `hold` and sends its frames in their original order.
  void release_frames(FrameHold& hold);
  void stop_all_holds();

 private:
  SimulatedNetwork& network_;
  std::deque<FrameHold> holds_;
};

}  // namespace reckon::simulation
