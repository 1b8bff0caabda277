#pragma once

#include "reckon/types.h"

namespace reckon {

// A stream takes one call at a time, from any thread. It may be destroyed while a call is in
// flight, and must be destroyed before its Client. After an error, every later call fails.

// Writes an object, or a part, of any length up to kMaxPutSize with a few MiB of memory. Nothing is
// visible before finish() succeeds. Destroying an unfinished writer discards the data.
class ObjectWriter {
 public:
  virtual ~ObjectWriter() = default;

  // Completes when there is room for more data, which is before `data` is durable.
  virtual Result<void> write(Bytes data) = 0;
  virtual void write_async(Bytes data, Completion<void> on_done) = 0;

  virtual Result<Version> finish(FinishOptions options = {}) = 0;
  virtual void finish_async(FinishOptions options, Completion<Version> on_done) = 0;
};

// Reads one version of an object with a few MiB of memory.
class ObjectReader {
 public:
  virtual ~ObjectReader() = default;

  virtual const ObjectStat& get_stat() const = 0;

  // Returns the next bytes of the range, at most 1 MiB, or none at its end. May fail with
  // ObjectChanged if the object was overwritten or deleted meanwhile and the reader lost its lease,
  // as after 15 minutes without a read.
  virtual Result<Bytes> read() = 0;
  virtual void read_async(Completion<Bytes> on_done) = 0;
};

}  // namespace reckon
