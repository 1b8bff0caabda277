#pragma once

#include "reckon/streams.h"

namespace reckon {

// The type of every ObjectReader of a Client. The Python package seeks through it.
class SeekableReader : public ObjectReader {
 public:
  // See StreamReader::read_at().
  virtual Result<Bytes> read_at(uint64_t position) = 0;
  virtual void read_at_async(uint64_t position, Completion<Bytes> on_done) = 0;
};

}  // namespace reckon
