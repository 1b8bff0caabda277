#pragma once

#include <vector>

#include "reckon/bytes.h"

namespace reckon {

// The concatenation of `pieces`. It is encoded as one Bytes and decoded as at most one piece, so
// neither the sender nor the receiver copies the pieces together.
struct ByteChain {
  std::vector<Bytes> pieces;

  size_t size() const {
    size_t total_size = 0;
    for (const Bytes& piece : pieces) total_size += piece.size();
    return total_size;
  }
  bool empty() const { return size() == 0; }
};

}  // namespace reckon
