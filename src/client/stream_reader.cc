#include "client/stream_reader.h"

#include <deque>

#include "client/object_requests.h"
#include "common/assertion.h"
#include "common/event_counter.h"
#include "common/huge_pages.h"
#include "protocol/reader_lease.h"

namespace reckon {
namespace {

// An object that is replaced faster than it can be read would otherwise be retried forever.
constexpr int kMaxRestartCount = 3;

// Collects pieces into one new buffer. Its page faults take longer than receiving the pieces, so
// background threads copy them.
class PieceAssembler {
 public:
  PieceAssembler(Scheduler& scheduler, std::shared_ptr<char[]> buffer, size_t size)
      : scheduler_(scheduler), buffer_(std::move(buffer)), size_(size) {
    request_huge_pages({buffer_.get(), size});
  }

  bool is_complete() const { return added_size_ == size_; }

  Task<void> add_piece(Bytes piece) {
    added_size_ += piece.size();
    RECKON_ASSERT(added_size_ <= size_);
    group_.push_back(std::move(piece));
    if (added_size_ - group_offset_ < kGroupSize || is_complete()) co_return;
    scheduler_.run_in_background(take_group_copier(), copies_.emplace_back().get_callback());
    co_await wait_for_copies(kMaxCopyCount);
  }

  Task<Bytes> finish_buffer() {
    take_group_copier()();
    co_await wait_for_copies(0);
    co_return Bytes(buffer_, {buffer_.get(), size_});
  }

 private:
  // Larger than a huge page, so that threads rarely fault on the same one.
  static constexpr size_t kGroupSize = 4 * kMiB;
  static constexpr size_t kMaxCopyCount = 4;

  // Returns a function that copies the current group, and starts the next group.
  Callback<> take_group_copier() {
    return [buffer = buffer_, offset = std::exchange(group_offset_, added_size_),
            group = std::exchange(group_, {})]() mutable {
      for (const Bytes& piece : group) offset += piece.view().copy(&buffer[offset], piece.size());
    };
  }

  Task<void> wait_for_copies(size_t max_running_count) {
    for (; copies_.size() > max_running_count; copies_.pop_front()) co_await copies_.front();
  }

  Scheduler& scheduler_;
  std::shared_ptr<char[]> buffer_;
  size_t size_;
  size_t added_size_ = 0;
  // The pieces from `group_offset_` on.
  std::vector<Bytes> group_;
  size_t group_offset_ = 0;
  std::deque<Future<>> copies_;
};

Task<Result<void>> renew_reader_lease(RequestRouter& router, ObjectPath path, UploadKeys keys,
                                      std::weak_ptr<const MonotonicTime> progress_time) {
  Scheduler& scheduler = router.get_context().scheduler;
  while (true) {
    co_await sleep_for(scheduler, kReaderLeaseRenewalInterval);
    const std::shared_ptr<const MonotonicTime> time = progress_time.lock();
    if (!time) co_return {};
    if (scheduler.get_time() - *time > kMaxReaderIdleTime) continue;
    // A read for a fence prefers the primary.
    router.read_key(path.pool,
                    {.header = {.object_name = path.key},
                     .key = keys.make_marker_key(),
                     .range = {.length = 0},
                     .is_for_fence = true,
                     .renews_reader_lease = true},
                    {kReaderLeaseRenewalInterval}, [](const Result<ReadResult>&) {});
  }
}

Task<Result<Object>> read_to_end(Scheduler& scheduler, Result<StreamReader> reader) {
  RECKON_CO_RETURN_IF_ERROR(reader);
  if (reader->get_range_size() > kMaxPutSize) {
    co_return make_error(ErrorCode::InvalidArgument,
                         "the range has {} bytes; use open_reader for more than {} GiB",
                         reader->get_range_size(), kMaxPutSize / kGiB);
  }
  // An exception in a coroutine would terminate the application.
  std::shared_ptr<char[]> buffer(new (std::nothrow) char[reader->get_range_size()]);
  if (!buffer) {
    co_return make_error(ErrorCode::Unavailable,
                         "cannot allocate {} bytes for the range; use open_reader",
                         reader->get_range_size());
  }
  PieceAssembler assembler(scheduler, std::move(buffer), reader->get_range_size());
  while (!assembler.is_complete()) {
    Result<Bytes> piece = co_await reader->read();
    RECKON_CO_RETURN_IF_ERROR(piece);
    co_await assembler.add_piece(std::move(*piece));
  }
  Bytes data = co_await assembler.finish_buffer();
  co_return Object{reader->get_stat(), std::move(data)};
}

}  // namespace

Task<Result<StreamReader>> StreamReader::open(RequestRouter& router, ObjectPath path,
                                              GetOptions options) {
  Result<ReadRequest> request = make_read_request(path.key, options);
  RECKON_CO_RETURN_IF_ERROR(request);
  Result<ReadResult> head =
      co_await router.read_key(path.pool, std::move(*request), {options.timeout});
  co_return create(router, std::move(path), options, std::move(head));
}

Result<StreamReader> StreamReader::create(RequestRouter& router, ObjectPath path,
                                          GetOptions options, Result<ReadResult> head) {
  const bool is_large = head && head->needs_chunk_reads();
  Result<Object> object = make_object(std::move(head));
  RECKON_RETURN_IF_ERROR(object);
  const uint64_t size_bytes = object->stat.size_bytes;
  const uint64_t offset = std::min(options.offset, size_bytes);

  StreamReader reader(router, std::move(path), options.timeout);
  reader.stat_ = std::move(object->stat);
  reader.range_size_ = std::min(options.length.value_or(size_bytes), size_bytes - offset);
  if (!is_large) {
    if (object->data.size() != reader.range_size_) {
      return make_error(ErrorCode::Corrupt, "the reply has {} bytes of data; expected {}",
                        object->data.size(), reader.range_size_);
    }
    reader.inline_data_ = reader.inline_range_ = std::move(object->data);
    return reader;
  }
  Result<Manifest> manifest = decode_manifest(object->data, size_bytes);
  RECKON_RETURN_IF_ERROR(manifest);
  reader.manifest_ = std::move(*manifest);
  reader.range_offset_ = offset;
  reader.progress_time_ = std::make_shared<MonotonicTime>();
  reader.record_progress();
  const UploadKeys keys{hash_object_name(reader.path_.key), reader.manifest_.upload_id};
  reader.cursor_ = {keys.key_hash, offset, reader.range_size_};
  router.run_task(renew_reader_lease(router, reader.path_, keys, reader.progress_time_),
                  [](const Result<void>&) {});
  return reader;
}

void StreamReader::record_progress() {
  if (progress_time_) *progress_time_ = router_->get_context().scheduler.get_time();
}

uint64_t StreamReader::get_read_ahead_size() const {
  uint64_t size = 0;
  for (const ChunkRead& chunk : chunks_in_flight_) size += chunk.request.range.length;
  return size;
}

void StreamReader::request_chunks(uint64_t held_size) {
  const size_t reserved_count = held_size > 0 ? 1 : 0;
  while (!cursor_.is_at_end() && chunks_in_flight_.size() + reserved_count < window_.get_size()) {
    ChunkRange chunk = cursor_.locate_chunk(manifest_);
    const uint64_t length = std::min(chunk.range.length, max_piece_size_);
    const uint64_t buffered_size = held_size + get_read_ahead_size();
    if (buffered_size > 0 && buffered_size + length > max_buffered_size_) return;
    ReadRequest request{.header = {.object_name = path_.key},
                        .key = std::move(chunk.key),
                        .range = {chunk.range.offset, length}};
    chunks_in_flight_.push_back({request});
    router_->read_key(path_.pool, std::move(request), {timeout_, choose_channel(length)},
                      window_.measure_chunk(chunks_in_flight_.size(), length,
                                            chunks_in_flight_.back().result.get_callback()));
    cursor_.advance(length);
  }
}

Task<Result<Bytes>> StreamReader::read() {
  RECKON_CO_RETURN_IF_ERROR(status_);
  record_progress();
  const RetrySchedule schedule(router_->get_context(), timeout_);
  request_chunks(0);
  if (chunks_in_flight_.empty()) co_return std::exchange(inline_data_, {});

  const ChunkRead chunk_read = chunks_in_flight_.front();
  chunks_in_flight_.erase(chunks_in_flight_.begin());
  Result<ReadResult> chunk = co_await chunk_read.result;
  const uint64_t length = chunk_read.request.range.length;
  // The timeout of a prefetch began before this call.
  if (has_error_code(chunk, ErrorCode::Unavailable) && !schedule.has_expired()) {
    Result<ReadResult> repeated = co_await router_->read_key(
        path_.pool, chunk_read.request, {schedule.get_remaining_time(), choose_channel(length)});
    if (repeated) chunk = std::move(repeated);
  }
  if (chunk && chunk->data.size() == length) {
    request_chunks(length);
    co_return std::move(chunk->data);
  }
  status_ = tl::unexpected(chunk ? co_await diagnose_missing_chunk() : chunk.error());
  co_return forward_error(status_);
}

void StreamReader::seek(uint64_t position) {
  position = std::min(position, range_size_);
  if (is_inline()) {
    inline_data_ = inline_range_.slice(position);
  } else {
    chunks_in_flight_.clear();
    // A random access needs only its first chunk.
    window_ = ChunkWindow(router_->get_context(), timeout_, /*initial_size=*/1);
    cursor_ = {hash_object_name(path_.key), range_offset_ + position, range_size_ - position};
  }
}

Task<Result<Bytes>> StreamReader::read_at(uint64_t position) {
  seek(position);
  co_return co_await read();
}

Task<Error> StreamReader::diagnose_missing_chunk() {
  const Result<ReadResult> head = co_await router_->read_key(
      path_.pool, {.key = make_object_key(path_.key), .range = {.length = 0}}, {timeout_});
  if (!head) co_return head.error();
  if (head->info.get_version() == ObjectVersion{stat_.version}) {
    co_return Error{
        ErrorCode::Corrupt,
        fmt::format("version {} of key {:?} lacks one of its chunks", stat_.version, path_.key)};
  }
  RECKON_COUNT_EVENT("client_object_changed");
  co_return Error{ErrorCode::ObjectChanged,
                  fmt::format("version {} of key {:?} was overwritten or deleted during the read",
                              stat_.version, path_.key)};
}

Task<Result<Object>> get_large_object(RequestRouter& router, ObjectPath path, GetOptions options,
                                      ReadResult head) {
  Scheduler& scheduler = router.get_context().scheduler;
  Result<Object> object =
      co_await read_to_end(scheduler, StreamReader::create(router, path, options, std::move(head)));
  for (int restart_count = 0;
       restart_count < kMaxRestartCount && has_error_code(object, ErrorCode::ObjectChanged);
       ++restart_count) {
    object = co_await read_to_end(scheduler, co_await StreamReader::open(router, path, options));
  }
  co_return object;
}

}  // namespace reckon
