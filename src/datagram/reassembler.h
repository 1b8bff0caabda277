#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "datagram/wire_format.h"

namespace reckon::datagram {

// Joins authenticated fragments, in any order and with duplicates, into messages. Pure.
class Reassembler {
 public:
  // A further incomplete message replaces the oldest one.
  static constexpr size_t kMaxIncompleteCount = 256;

  // Returns the message if `fragment` completes it. Drops one that exceeds kMaxMessageSize.
  std::optional<Bytes> add_fragment(OpenedFragment fragment);

  size_t get_incomplete_count() const { return messages_.size(); }

 private:
  struct Message {
    RandomId id{};
    // A missing part is empty.
    std::vector<Bytes> parts;
    size_t missing_count = 0;
    size_t size_bytes = 0;
  };
  using Messages = std::list<Message>;

  void erase_message(Messages::iterator message);

  // Oldest first.
  Messages messages_;
  absl::flat_hash_map<RandomId, Messages::iterator> messages_by_id_;
};

}  // namespace reckon::datagram
