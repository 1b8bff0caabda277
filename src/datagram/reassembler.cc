#include "datagram/reassembler.h"

namespace reckon::datagram {

std::optional<Bytes> Reassembler::add_fragment(OpenedFragment fragment) {
  if (fragment.count == 1) return std::move(fragment.plaintext);
  if (!messages_by_id_.contains(fragment.message_id)) {
    if (messages_.size() == kMaxIncompleteCount) erase_message(messages_.begin());
    messages_by_id_[fragment.message_id] = messages_.insert(
        messages_.end(), {fragment.message_id, std::vector<Bytes>(fragment.count), fragment.count});
  }
  const Messages::iterator message = messages_by_id_[fragment.message_id];
  Bytes& part = message->parts.at(fragment.index);
  if (!part.empty()) return std::nullopt;
  part = std::move(fragment.plaintext);
  message->size_bytes += part.size();

  std::optional<Bytes> result;
  if (message->size_bytes <= kMaxMessageSize) {
    if (--message->missing_count > 0) return std::nullopt;
    result = Bytes::create(message->size_bytes, [&](char* data) {
      for (const Bytes& source : message->parts) data += source.view().copy(data, source.size());
    });
  }
  erase_message(message);
  return result;
}

void Reassembler::erase_message(Messages::iterator message) {
  messages_by_id_.erase(message->id);
  messages_.erase(message);
}

}  // namespace reckon::datagram
