#include <spdlog/spdlog.h>

#include "client/object_requests.h"
#include "gateway/operations/operations.h"
#include "gateway/request/fenced_commit.h"
#include "gateway/request/object_writing.h"
#include "gateway/s3/xml_requests.h"
#include "gateway/s3/xml_writer.h"

namespace reckon::gateway {
namespace {

constexpr size_t kMaxConcurrentDeleteCount = 128;

// An unread last chunk would count as input that hides a close. It would also end the connection,
// and with it the uploads pipelined behind it.
Task<void> discard_chunked_body(const S3Request& request) {
  if (request.http.body_size) co_return;
  request.body.limit_piece_size(kKiB);
  std::ignore = co_await request.body.read_piece();
}

Task<void> wait_for_future(Future<> future) { co_await future; }

// Without `etags`, deleting an absent key succeeds. Only the fence begins before `preparation`
// runs.
Task<S3Result<void>> delete_object(const S3Request& request, ObjectPath path,
                                   std::optional<std::string_view> etags, Task<void> preparation) {
  RECKON_CO_RETURN_IF_ERROR(validate_key(path.key));
  RECKON_CO_RETURN_IF_ERROR(check_right_to_overwrite(request, path));
  FencedCommit commit(request, make_object_key(path.key));
  co_await std::move(preparation);
  RemoveOptions options;
  if (etags) {
    const S3Result<Version> version = co_await find_matching_version(request, path, *etags);
    RECKON_CO_RETURN_IF_ERROR(version);
    options.if_version = *version;
  }
  Result<Mutation> mutation = make_remove_mutation(path.key, options);
  RECKON_CO_RETURN_IF_ERROR(mutation);
  Result<Version> result =
      get_mutation_version(co_await commit.commit_mutation(std::move(*mutation)));
  if (commit.was_overwritten()) co_return {};
  if (!etags && has_error_code(result, ErrorCode::NotFound)) co_return {};
  co_return co_await check_mutation(request, path, etags, std::move(result));
}

// Precedes the deletions, so that it also covers a request that is interrupted.
void log_bulk_deletion(const S3Request& request,
                       const std::vector<DeleteDocument::Entry>& entries) {
  if (entries.empty()) return;
  std::string_view prefix = entries.front().key;
  for (const DeleteDocument::Entry& entry : entries) {
    prefix = {prefix.begin(), std::ranges::mismatch(prefix, entry.key).in1};
  }
  spdlog::info("bulk deletion key={:?} bucket={:?} prefix={:?} object_count={}",
               get_user_name(request.identity.access_key.get()), request.bucket_name, prefix,
               entries.size());
}

}  // namespace

ResponseTask handle_delete_object(const S3Request& request) {
  RECKON_CO_RETURN_IF_ERROR(co_await delete_object(request, request.path,
                                                   request.http.headers.find_value("if-match"),
                                                   discard_chunked_body(request)));
  co_return HttpResponse{.status = 204};
}

ResponseTask handle_delete_objects(const S3Request& request) {
  const S3Result<DeleteDocument> document =
      (co_await request.read_document()).and_then(parse_delete_document);
  RECKON_CO_RETURN_IF_ERROR(document);
  const std::vector<DeleteDocument::Entry>& entries = document->entries;
  log_bulk_deletion(request, entries);

  XmlWriter xml("DeleteResult");
  TaskScope tasks;
  const std::vector<Future<>> turns(entries.size());
  std::vector<Future<S3Result<void>>> deletions;
  deletions.reserve(entries.size());
  for (const auto& [key, etag, has_version_id] : entries) {
    deletions.push_back(start_task(tasks, delete_object(request, {request.path.pool, key}, etag,
                                                        wait_for_future(turns[deletions.size()]))));
  }
  for (size_t index = 0, started_count = 0; index < entries.size(); ++index) {
    while (started_count < std::min(entries.size(), index + kMaxConcurrentDeleteCount)) {
      turns[started_count++].get_callback()();
    }
    const S3Result<void> result = co_await deletions[index];
    if (result && document->is_quiet) continue;
    xml.open_element(result ? "Deleted" : "Error");
    xml.add_text("Key", entries[index].key);
    if (entries[index].has_version_id) xml.add_text("VersionId", "null");
    if (!result) {
      xml.add_text("Code", result.error().code.name);
      xml.add_text("Message", result.error().message);
    }
    xml.close_element();
  }
  co_return xml.finish_response();
}

}  // namespace reckon::gateway
