#include "client/stream_writer.h"

#include "client/object_requests.h"
#include "client/pool_name.h"
#include "common/allocation_failure.h"
#include "common/event_counter.h"

namespace reckon {

StreamWriter::StreamWriter(RequestRouter& router, ObjectPath path, PutOptions options)
    : router_(router),
      path_(std::move(path)),
      options_(std::move(options)),
      extent_{.chunk_size = router.get_context().options.chunk_size} {}

StreamWriter::StreamWriter(RequestRouter& router, MultipartUpload upload, uint32_t part_number,
                           Duration timeout)
    : StreamWriter(router, {upload.pool, upload.key}, {.timeout = timeout}) {
  part_ = {std::move(upload.upload_id), part_number};
}

void StreamWriter::pin_pool(std::shared_ptr<void> guard) {
  if (pinning_ && !part_) pinning_->spawn(resolve_pool(std::move(guard)));
}

Task<void> StreamWriter::resolve_pool([[maybe_unused]] std::shared_ptr<void> guard) {
  MapTracker& map_tracker = router_.get_session().map_tracker;
  const RetrySchedule schedule(router_.get_context(), options_.timeout);
  // The cached map may have a predecessor of the pool. Without a confirmation, it is the best
  // evidence.
  std::ignore = co_await map_tracker.refresh_map(schedule.get_start_time(), schedule);
  // The reply may be from an isolated node. A full confirmation could outlast the pool's deletion.
  std::ignore = co_await map_tracker.confirm_map(schedule, /*max_age=*/500ms);
  if (const PoolInfo* const pool = map_tracker.find_pool(path_.pool)) {
    path_.pool = pin_pool_name(pool->name, pool->id);
  }
}

Task<Result<void>> StreamWriter::write(Bytes data) {
  if (status_) status_ = co_await append_data(std::move(data));
  co_return copy_result(status_);
}

Task<Result<Version>> StreamWriter::finish(FinishOptions options) {
  RECKON_CO_RETURN_IF_ERROR(status_);
  if (options.metadata) options_.metadata = std::move(*options.metadata);
  if (options.tag) options_.tag = std::move(*options.tag);
  Result<Version> version = co_await commit_data();
  if (version) upload_.reset();
  co_await abort();
  co_return version;
}

Task<void> StreamWriter::abort() {
  status_ = make_error(ErrorCode::InvalidArgument, "the writer is already finished");
  renewal_.reset();
  // The deletion of the marker could overtake its creation.
  std::ignore = co_await wait_for_marker();
  if (writer_marker_) co_await writer_marker_->try_delete_marker();
  writer_marker_.reset();
  if (upload_ && !part_) co_await upload_->try_delete_marker();
  if (upload_ && part_) co_await discard_part();
  upload_.reset();
}

Task<void> StreamWriter::discard_part() {
  // A deletion could overtake its chunk.
  for (; !chunks_in_flight_.empty(); chunks_in_flight_.pop_front()) {
    Timer timer(router_.get_context().scheduler);
    timer.start(router_.get_context().options.send_timeout,
                [set_result = chunks_in_flight_.front().get_callback()] {
                  set_result(ChunkWrite{.result = make_error(ErrorCode::Unavailable,
                                                             "the chunk is still in flight")});
                });
    const ChunkWrite write = co_await chunks_in_flight_.front();
    if (has_error_code(write.result, ErrorCode::Unavailable)) break;
  }
  co_await upload_->try_delete_extent(extent_);
}

Task<Result<void>> StreamWriter::append_data(Bytes data) {
  if (extent_.size_bytes + get_buffered_size() + data.size() > kMaxPutSize) {
    co_return make_error(ErrorCode::InvalidArgument,
                         "the data exceeds {} GiB, the limit of one put or part",
                         kMaxPutSize / kGiB);
  }
  while (!data.empty()) {
    // A full buffer waits for more data, because the last chunk may also be the only one.
    if (get_buffered_size() == extent_.chunk_size) {
      RECKON_CO_RETURN_IF_ERROR(co_await send_buffer());
    }
    RECKON_CO_RETURN_IF_ERROR(catch_allocation_failure([&] {
      copied_data_ += last_piece_.view();
      last_piece_ = data.slice(0, extent_.chunk_size - copied_data_.size());
      // So that take_buffer() allocates no buffer.
      if (!copied_data_.empty()) copied_data_.reserve(get_buffered_size());
      return Result<void>();
    }));
    data = data.slice(last_piece_.size());
  }
  co_return {};
}

Bytes StreamWriter::take_buffer() {
  Bytes last_piece = std::exchange(last_piece_, {});
  if (copied_data_.empty()) return last_piece;
  copied_data_ += last_piece.view();
  return Bytes::from_string(std::exchange(copied_data_, {}));
}

Task<Result<void>> StreamWriter::open_upload() {
  pinning_.reset();
  // Invalid arguments are reported before the transfer, not after it.
  RECKON_CO_RETURN_IF_ERROR(make_put_mutation(path_.key, options_));
  if (part_ && (part_->number < 1 || part_->number > kMaxPartNumber)) {
    co_return make_error(ErrorCode::InvalidArgument, "part_number is {}; it must be from 1 to {}",
                         part_->number, kMaxPartNumber);
  }
  Result<Upload> upload = co_await (
      part_ ? Upload::open(router_, {path_.pool, path_.key, part_->upload_id}, options_.timeout)
            : Upload::prepare(router_, path_, Upload::Kind::Stream, options_.timeout));
  RECKON_CO_RETURN_IF_ERROR(upload);
  upload_ = std::move(*upload);
  upload_->set_commit_function(commit_);
  if (part_) co_return co_await create_writer_marker();
  marker_creation_ = upload_->start_marker_creation();
  // Never kPartListExtentId or kCommitListExtentId.
  extent_.id = {router_.get_context().scheduler.generate_random() | 1};
  co_return {};
}

Task<Result<void>> StreamWriter::create_writer_marker() {
  Result<Upload> marker =
      co_await Upload::create(router_, path_, Upload::Kind::PartWriter, {}, options_.timeout);
  RECKON_CO_RETURN_IF_ERROR(marker);
  writer_marker_ = std::move(*marker);
  extent_.id = {writer_marker_->get_keys().upload_id.value};
  renewal_ = std::make_unique<TaskScope>();
  renewal_->spawn(writer_marker_->renew_marker_periodically());
  co_return {};
}

Task<Result<void>> StreamWriter::wait_for_marker() {
  if (!marker_creation_) co_return {};
  const Future<Result<MutationResult>> creation = *std::exchange(marker_creation_, std::nullopt);
  Result<void> result = upload_->check_write(co_await creation);
  if (!result) upload_.reset();
  co_return result;
}

Task<Result<void>> StreamWriter::send_buffer() {
  if (!upload_) RECKON_CO_RETURN_IF_ERROR(co_await open_upload());
  // The primary evaluates the condition of a chunk on the pending marker, which nearly always
  // arrives before a large chunk does.
  if (marker_creation_ && (marker_creation_->is_ready() || get_buffered_size() < kMinBulkSize)) {
    RECKON_CO_RETURN_IF_ERROR(co_await wait_for_marker());
  }
  if (!marker_creation_) RECKON_CO_RETURN_IF_ERROR(co_await upload_->renew_marker());
  while (chunks_in_flight_.size() >= window_.get_size()) {
    RECKON_CO_RETURN_IF_ERROR(co_await wait_for_oldest_chunk());
  }
  Bytes chunk = take_buffer();
  if (chunk.empty()) co_return {};
  const uint64_t chunk_index = extent_.size_bytes / extent_.chunk_size;
  extent_.size_bytes += chunk.size();
  auto on_done = [chunk_index, chunk, is_early = marker_creation_.has_value(),
                  set_result = chunks_in_flight_.emplace_back().get_callback()](
                     const Result<MutationResult>& result) {
    const bool is_applied = result && result->outcome == MutationOutcome::Applied;
    set_result(
        ChunkWrite{chunk_index, copy_result(result), is_applied ? Bytes() : chunk, is_early});
  };
  upload_->write_chunk(
      extent_.id, chunk_index, std::move(chunk), options_.timeout,
      window_.measure_chunk(chunks_in_flight_.size(), extent_.chunk_size, std::move(on_done)));
  co_return {};
}

Task<Result<void>> StreamWriter::wait_for_oldest_chunk() {
  const RetrySchedule schedule(router_.get_context(), options_.timeout);
  RECKON_CO_RETURN_IF_ERROR(co_await wait_for_marker());
  ChunkWrite write = co_await chunks_in_flight_.front();
  chunks_in_flight_.pop_front();
  const bool has_overtaken_marker =
      write.is_early && write.result && write.result->outcome != MutationOutcome::Applied;
  // The chunk's timeout began before this call. A second write of a chunk changes nothing.
  const bool has_timed_out = has_error_code(write.result, ErrorCode::Unavailable) ||
                             has_error_code(write.result, ErrorCode::OutcomeUnknown);
  if (has_overtaken_marker || (has_timed_out && !schedule.has_expired())) {
    RECKON_COUNT_EVENT("client_chunk_repeated");
    const Future<Result<MutationResult>> repetition;
    upload_->write_chunk(extent_.id, write.index, std::move(write.data),
                         has_timed_out ? schedule.get_remaining_time() : options_.timeout,
                         repetition.get_callback());
    Result<MutationResult> repeated = co_await repetition;
    if (repeated || has_overtaken_marker) write.result = std::move(repeated);
  }
  co_return upload_->check_write(write.result);
}

Task<Result<Version>> StreamWriter::commit_data() {
  pinning_.reset();
  Result<Mutation> mutation = make_put_mutation(path_.key, options_);
  RECKON_CO_RETURN_IF_ERROR(mutation);
  if (!upload_ && !part_) {
    set_inline_data(mutation->object, take_buffer());
    co_return get_mutation_version(co_await commit_mutation(
        router_, path_.pool, std::move(*mutation), options_.timeout, commit_));
  }
  if (part_ && !options_.metadata.empty()) {
    co_return make_error(ErrorCode::InvalidArgument, "a part cannot have metadata");
  }
  RECKON_CO_RETURN_IF_ERROR(co_await send_buffer());
  while (!chunks_in_flight_.empty()) RECKON_CO_RETURN_IF_ERROR(co_await wait_for_oldest_chunk());
  if (part_) {
    // From here on a part may reference the chunks, so abort() must not delete them.
    const Extent extent = std::exchange(extent_, {});
    Result<Version> version =
        co_await upload_->write_part(part_->number, extent, options_.tag, part_->is_private);
    if (has_error_code(version, ErrorCode::OutcomeUnknown)) {
      // The part can still commit, until its marker expires.
      renewal_.reset();
      writer_marker_.reset();
    } else if (!version) {
      extent_ = extent;
    }
    co_return version;
  }
  co_return co_await upload_->commit_stream(std::move(*mutation), extent_);
}

Task<Result<Version>> put_large_object(RequestRouter& router, ObjectPath path, Bytes data,
                                       PutOptions options) {
  StreamWriter writer(router, std::move(path), std::move(options));
  const Result<void> written = co_await writer.write(std::move(data));
  if (written) co_return co_await writer.finish({});
  co_await writer.abort();
  co_return forward_error(written);
}

}  // namespace reckon
