#include "node/content_reader.h"

#include "common/event_counter.h"
#include "common/stored_value.h"

namespace reckon {
namespace {

// A multipart object may have parts of one byte.
constexpr size_t kMaxContentChunkCount = 16;

// Returns no chunks if one reply cannot have all of them.
std::vector<ChunkRange> list_content_chunks(const ReadResult& head, uint64_t key_hash,
                                            ByteRange range) {
  const uint64_t size_bytes = range.get_clamped_length(head.info.size_bytes);
  if (size_bytes > std::min(range.length_limit, ReadRequest::kMaxContentSize)) return {};
  const Result<Manifest> manifest = decode_stored<Manifest>(head.data);
  if (!manifest || manifest->get_size_bytes() != head.info.size_bytes) return {};
  std::vector<ChunkRange> chunks;
  for (ChunkCursor cursor(key_hash, range.offset, size_bytes); !cursor.is_at_end();) {
    if (chunks.size() == kMaxContentChunkCount) return {};
    cursor.advance(chunks.emplace_back(cursor.locate_chunk(*manifest)).range.length);
  }
  return chunks;
}

}  // namespace

void ContentReader::add_content(PgHost& host, PgId pg, uint64_t key_hash, ByteRange range,
                                ReadResult head, Callback<ReadResult> on_done) {
  std::vector<ChunkRange> chunks = list_content_chunks(head, key_hash, range);
  const uint64_t size_bytes = range.get_clamped_length(head.info.size_bytes);
  if (chunks.empty() || !admission_.admit_request(size_bytes)) return on_done(std::move(head));
  tasks_.spawn(forward_result(
      read_chunks(host, pg, std::move(chunks), size_bytes),
      [head = std::move(head), on_done = std::move(on_done)](ByteChain content) mutable {
        head.content = std::move(content);
        on_done(std::move(head));
      }));
}

// A chunk never changes, so any that is readable belongs to the version of the manifest.
Task<ByteChain> ContentReader::read_chunks(PgHost& host, PgId pg, std::vector<ChunkRange> chunks,
                                           uint64_t size_bytes) {
  std::vector<Future<Result<StoredObject>>> reads;
  for (ChunkRange& chunk : chunks) {
    host.read_object_for_reply(pg, std::move(chunk.key), chunk.range,
                               reads.emplace_back().get_callback());
  }
  ByteChain content;
  for (const auto& read : reads) {
    Result<StoredObject> chunk = co_await read;
    if (chunk && !chunk->info.is_disputed) content.pieces.push_back(std::move(chunk->data));
  }
  admission_.release_request(size_bytes);
  if (content.size() == size_bytes) co_return content;
  RECKON_COUNT_EVENT("node_content_unreadable");
  co_return {};
}

}  // namespace reckon
