#include "gateway/request/object_stream.h"

#include "common/event_counter.h"
#include "gateway/request/object_source.h"

namespace reckon::gateway {
namespace {

// The first attempt may find an old version, and the second then joins the transfer of the new one.
constexpr int kMaxJoinCount = 2;
// No key has this name. As one client, the shared objects get at most 9/16 of the memory.
constexpr std::string_view kSharingUserName = "(shared objects)";
constexpr Duration kMaxMemoryWaitTime = 5s;
constexpr Duration kMemoryRetryInterval = 100ms;

ObjectStream make_shared_stream(const S3Request& request, const ObjectPath& path,
                                const SharedObjectPointer& object) {
  return {object->stat, std::make_unique<ObjectSource>(request, path, object)};
}

// The result has no content if the memory for it is refused.
ObjectStream make_cluster_stream(const S3Request& request, StreamReader reader,
                                 uint64_t skipped_size, Reservation reservation) {
  ObjectStream stream{.stat = reader.get_stat()};
  const uint64_t memory_size = reader.is_inline() ? reader.get_range_size() : 0;
  if (!reservation.grow_to(memory_size)) return stream;
  reservation.shrink_to(memory_size);
  stream.content = std::make_unique<ObjectSource>(request, std::move(reader), skipped_size,
                                                  std::move(reservation));
  return stream;
}

// The offset of a suffix depends on the size, which may change between the stat and the read.
Task<S3Result<ObjectStream>> open_suffix(const S3Request& request, const ObjectPath& path,
                                         RequestedRange range, Reservation reservation) {
  Services& services = request.services;
  const Result<ObjectStat> stat = co_await stat_object(request, path);
  RECKON_CO_RETURN_IF_ERROR(stat);
  uint64_t offset = range.resolve(stat->size_bytes).offset;
  while (true) {
    Result<StreamReader> reader = co_await StreamReader::open(
        request.router, path, {.offset = offset, .timeout = services.get_timeout()});
    RECKON_CO_RETURN_IF_ERROR(reader);
    const uint64_t suffix_offset = range.resolve(reader->get_stat().size_bytes).offset;
    if (suffix_offset >= offset) {
      co_return make_cluster_stream(request, std::move(*reader), suffix_offset - offset,
                                    std::move(reservation));
    }
    offset = suffix_offset;
  }
}

Task<S3Result<ObjectStream>> open_range(const S3Request& request, const ObjectPath& path,
                                        RequestedRange range, Reservation reservation) {
  Services& services = request.services;
  const auto [offset, length] = range.resolve(std::numeric_limits<uint64_t>::max());
  Result<StreamReader> reader =
      co_await StreamReader::open(request.router, path, {offset, length, services.get_timeout()});
  RECKON_CO_RETURN_IF_ERROR(reader);
  co_return make_cluster_stream(request, std::move(*reader), 0, std::move(reservation));
}

// Returns null, without reading, if the object is too large to hold in memory.
Task<Result<SharedObjectPointer>> load_object(const S3Request& request,
                                              Result<StreamReader>& reader,
                                              std::optional<ReadResult> large_head) {
  Services& services = request.services;
  RECKON_CO_RETURN_IF_ERROR(reader);
  const uint64_t size_bytes = reader->get_range_size();
  // Any reader can keep the object in memory, so it counts toward this one's share only while
  // this one uses it.
  Reservation reservation(services.shared.memory, Account::create(kSharingUserName, "all"));
  if (size_bytes > services.shared.options.max_shared_size_bytes ||
      (!reader->is_inline() && services.shared.is_memory_scarce()) ||
      !request.create_memory_reservation().grow_to(size_bytes) ||
      !reservation.grow_to(size_bytes)) {
    co_return nullptr;
  }
  auto object = std::make_shared<SharedObject>(reader->get_stat(), std::move(reservation));
  object->head = std::move(large_head);
  const SharedUse use(object->reservation, request.account);
  for (uint64_t offset = 0; offset < size_bytes; offset += object->pieces.back().size()) {
    Result<Bytes> piece = co_await reader->read();
    RECKON_CO_RETURN_IF_ERROR(piece);
    object->pieces.push_back(std::move(*piece));
  }
  co_return object;
}

Task<S3Result<ObjectStream>> run_transfer(const S3Request& request, const ObjectPath& path,
                                          const std::string& name) {
  Services& services = request.services;
  Result<ReadResult> head = co_await request.router.read_key(
      path.pool, {.key = make_object_key(path.key)}, {services.get_timeout()});
  std::optional<ReadResult> large_head;
  if (head && head->info.kind == ObjectKind::Manifest) large_head = *head;
  Result<StreamReader> reader = StreamReader::create(
      request.router, path, {.timeout = services.get_timeout()}, std::move(head));
  const Result<SharedObjectPointer> object =
      co_await load_object(request, reader, std::move(large_head));
  services.shared.transfers.finish_transfer(name, object.value_or(nullptr));
  RECKON_CO_RETURN_IF_ERROR(object);
  if (*object) co_return make_shared_stream(request, path, *object);
  co_return make_cluster_stream(request, std::move(*reader), 0,
                                request.create_memory_reservation());
}

Task<S3Result<ObjectStream>> open_whole_object(const S3Request& request, const ObjectPath& path) {
  Services& services = request.services;
  const std::string name = path.pool + "/" + path.key;
  SharedObjectPointer object;
  for (int join_count = 0; join_count < kMaxJoinCount; ++join_count) {
    const Future<SharedObjectPointer> transfer;
    if (!services.shared.transfers.join_transfer(name, object, services.bind_to_loop(transfer))) {
      co_return co_await run_transfer(request, path, name);
    }
    // The transfer began before this request, so it may have missed an acknowledged write.
    const Result<ObjectStat> stat = co_await stat_object(request, path);
    RECKON_CO_RETURN_IF_ERROR(stat);
    object = co_await transfer;
    if (!object) break;
    // The time distinguishes the versions of two successive pools with one name.
    if (object->stat.version == stat->version &&
        object->stat.modified_time == stat->modified_time) {
      RECKON_COUNT_EVENT("gateway_transfer_shared");
      co_return make_shared_stream(request, path, object);
    }
  }
  co_return co_await open_range(request, path, {}, request.create_memory_reservation());
}

Task<S3Result<ObjectStream>> open_unshared_object(const S3Request& request, const ObjectPath& path,
                                                  RequestedRange range, Reservation reservation) {
  const auto open = range.is_present() && !range.first ? open_suffix : open_range;
  return open(request, path, range, std::move(reservation));
}

// Reserves the memory for any small object, as stalled downloads move to the spill file.
Task<S3Result<Reservation>> wait_for_memory(const S3Request& request) {
  RECKON_COUNT_EVENT("gateway_download_delayed");
  Services& services = request.services;
  const MonotonicTime deadline =
      services.loop.get_time() + (services.shared.spill_file != nullptr ? kMaxMemoryWaitTime : 0s);
  Reservation reservation = request.create_memory_reservation();
  while (true) {
    const S3Result<void> reserved = reservation.grow_to(kMaxInlineSize);
    if (reserved) co_return reservation;
    if (services.loop.get_time() >= deadline) co_return forward_error(reserved);
    co_await sleep_for(services.loop, kMemoryRetryInterval);
  }
}

}  // namespace

Future<Result<ObjectStat>> stat_object(const S3Request& request, const ObjectPath& path) {
  Future<Result<ObjectStat>> stat;
  reckon::stat_object(request.router, path.pool, path.key, {request.services.get_timeout()},
                      stat.get_callback());
  return stat;
}

Task<S3Result<ObjectStream>> open_object(const S3Request& request, const ObjectPath& path,
                                         RequestedRange range) {
  Task<S3Result<ObjectStream>> first_attempt =
      range.is_present()
          ? open_unshared_object(request, path, range, request.create_memory_reservation())
          : open_whole_object(request, path);
  S3Result<ObjectStream> stream = co_await std::move(first_attempt);
  if (!stream || stream->content) co_return stream;
  // The data is dropped during the wait, so that waiting requests take no memory.
  S3Result<Reservation> reservation = co_await wait_for_memory(request);
  RECKON_CO_RETURN_IF_ERROR(reservation);
  co_return co_await open_unshared_object(request, path, range, std::move(*reservation));
}

}  // namespace reckon::gateway
