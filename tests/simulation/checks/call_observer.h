#pragma once

#include "common/assertion.h"
#include "common/codec.h"
#include "protocol/link_messages.h"
#include "simulation/runtime/simulation.h"

namespace reckon::simulation {

// Returns the request or notice in `sent`, or nothing if it is another kind of frame. A relayed
// message is returned for its last hop.
template <typename Message>
std::optional<Message> decode_message(const SentFrame& sent) {
  const Frame& frame = sent.frame;
  if constexpr (!std::is_same_v<Message, ForwardedRequest>) {
    if (const auto forwarded = decode_message<ForwardedRequest>(sent)) {
      SentFrame enclosed = sent;
      enclosed.frame.type = forwarded->message.type;
      enclosed.frame.body = forwarded->message.body;
      return decode_message<Message>(enclosed);
    }
  }
  if (frame.type != Message::kType ||
      (frame.kind != FrameKind::Request && frame.kind != FrameKind::Notice)) {
    return std::nullopt;
  }
  Result<Message> message = decode<Message>(frame.body);
  RECKON_ASSERT(message, "{} sent an invalid message of type {}", sent.source->get_name(),
                frame.type);
  return std::move(*message);
}

template <typename Request>
struct ObservedCall {
  SimulatedMachine* caller;
  SimulatedMachine* server;
  Duration send_time;
  Duration delivery_time;
  Request request;
  typename Request::Reply reply;
};

// Calls `observer(const ObservedCall<Request>&)` at the moment that a server replies to a Request.
template <typename Request, typename Observer>
void observe_calls(Simulation& simulation, Observer observer) {
  // By connection number and call id.
  using Calls = absl::flat_hash_map<std::pair<uint64_t, uint64_t>, ObservedCall<Request>>;
  const auto calls = std::make_shared<Calls>();
  simulation.get_network().add_delivery_observer([&simulation, calls](const SentFrame& sent) {
    if (sent.frame.type != Request::kType && sent.frame.type != ForwardedRequest::kType) return;
    const auto call = calls->find({sent.connection_number, sent.frame.call_id});
    if (call == calls->end()) return;
    call->second.delivery_time = std::min(call->second.delivery_time, simulation.get_time());
  });
  simulation.get_network().add_frame_observer(
      [&simulation, observer, calls](const SentFrame& sent) mutable {
        if (sent.frame.type != Request::kType && sent.frame.type != ForwardedRequest::kType) return;
        const std::pair id(sent.connection_number, sent.frame.call_id);
        if (std::optional<Request> request = decode_message<Request>(sent)) {
          (*calls)[id] = {sent.source, nullptr, simulation.get_time(), Duration::max(),
                          std::move(*request)};
        } else if (auto call = calls->extract(id); call && sent.frame.kind == FrameKind::Reply) {
          auto reply = decode<typename Request::Reply>(sent.frame.body);
          RECKON_ASSERT(reply, "{} sent an invalid reply of type {}", sent.source->get_name(),
                        Request::kType);
          call.mapped().server = sent.source;
          call.mapped().reply = std::move(*reply);
          observer(call.mapped());
        }
      });
}

}  // namespace reckon::simulation
