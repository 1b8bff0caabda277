#pragma once

#include <string_view>
#include <vector>

#include "reckon/error.h"
#include "runtime/callback.h"
#include "store/log/index_space.h"

namespace reckon {

// Iterates in key order. Valid until the index is changed or control returns to the loop.
class IndexCursor {
 public:
  virtual ~IndexCursor() = default;

  // Moves to the first key that is not less than `key`. Must precede the other calls.
  virtual void seek_key(std::string_view key) = 0;
  virtual bool has_row() const = 0;
  // Returns whether has_row() is false only because the next row is not in memory or could not be
  // read. A scan is complete only if both are false.
  virtual bool needs_prefetch() const { return false; }
  // These require has_row().
  virtual void advance_key() = 0;
  virtual std::string_view get_key() const = 0;
  // Empty for an erased key. A cursor may stop at those, so that each call is short.
  virtual std::string_view get_value() const = 0;
};

enum class CursorMode : uint8_t { NonBlocking, Blocking };

// An ordered map from byte strings to non-empty byte strings. Changes stay in memory until a
// checkpoint, and a reopened index has the contents of a checkpoint. Not thread-safe.
class Index : public IndexSpace {
 public:
  // Blocks, and may run on any thread. It may be called again after NoSpace.
  using BlockingWork = absl::AnyInvocable<Result<void>()>;

  // Returns an empty value if `key` is absent. The value is valid until the next call. Requires
  // supports_lookup(key).
  virtual std::string_view find_value(std::string_view key) = 0;
  // Returns whether find_value() will not wait for the disk.
  virtual bool is_value_cached(std::string_view key) = 0;
  // As above, but does not search the blocks of the index's files.
  virtual bool is_value_buffered(std::string_view /*key*/) { return false; }
  // Makes is_value_cached() true. `value` is the current value of `key`, from another source.
  virtual void cache_value(std::string_view /*key*/, std::string_view /*value*/) {}
  // Does so for `keys` by parallel reads. Blocks. A failure shows in get_status().
  virtual void load_values(std::vector<std::string> /*keys*/) {}
  // Likewise loads the first rows of each prefix for later cursors, unless the index is small.
  virtual void load_prefixes(std::vector<std::string> /*prefixes*/) {}
  // Calls `on_ready`, possibly inside this call, when find_value() will not wait for the disk.
  virtual void prefetch_value(std::string_view key, Callback<> on_ready) = 0;
  // As above, for many keys that `on_ready` changes and that are not expected to be read soon.
  virtual void prefetch_batch(std::vector<std::string> keys, Callback<> on_ready) = 0;
  // Returns a cursor over the keys that start with `prefix`.
  virtual std::unique_ptr<IndexCursor> open_cursor(std::string prefix, CursorMode mode) = 0;
  // Loads the first rows that a cursor over `prefix` reads from `key` on, after needs_prefetch().
  virtual void prefetch_rows(std::string prefix, std::string key, Callback<> on_ready) = 0;
  // Returns the error of the first failed read.
  virtual Result<void> get_status() const = 0;
  // Returns get_status(). From this call on, a failed read also stops the process.
  virtual Result<void> finish_start_up() { return get_status(); }
  // Has the effect of a failed read, because the rows contradict each other or a digest.
  virtual void report_damage(std::string description) = 0;

  virtual void put_value(std::string_view key, std::string_view value) = 0;
  void erase_value(std::string_view key) { put_value(key, {}); }
  // Returns the number of changes since begin_checkpoint().
  virtual uint64_t get_change_count() const = 0;

  // Returns a function that atomically makes the present contents durable. Once it has succeeded,
  // call finish_checkpoint(). Changes may continue meanwhile.
  virtual BlockingWork begin_checkpoint() = 0;
  virtual void finish_checkpoint() = 0;
  // Returns a function that verifies the files. It fails unless the next checkpoint will repair
  // any damage.
  virtual BlockingWork begin_scrub() = 0;
  // Returns a function that frees the space of replaced and erased rows. While it runs, it needs
  // room for a second copy of the other rows. Requires that IndexSize::unmerged_bytes is not 0.
  virtual BlockingWork begin_merge() = 0;
};

}  // namespace reckon
