#include "simulation/s3/s3_workload.h"

#include <spdlog/spdlog.h>

#include "client/multipart.h"
#include "common/event_counter.h"
#include "gateway/request/object_headers.h"
#include "gateway/s3/digest.h"
#include "http/text_encoding.h"
#include "simulation/checks/store_inspection.h"

namespace reckon::simulation {
namespace {

using enum S3Action;

constexpr const char* kPermanentBucket = "uploads";
constexpr std::string_view kBucketPrefix = "bucket-";
constexpr size_t kOperationsPerRound = 30;

std::string compute_md5_hex(std::string_view data) {
  return encode_hex(gateway::compute_digest("md5", data));
}

// Returns the concatenated text, without quotes, of the elements `name`.
std::string extract_xml_text(std::string_view document, std::string_view name) {
  const std::string start_tag = fmt::format("<{}>", name);
  std::string text;
  while (document.find(start_tag) != std::string_view::npos) {
    document.remove_prefix(document.find(start_tag) + start_tag.size());
    text += gateway::unquote_etag(take_field(document, '<'));
  }
  return text;
}

S3Call make_call(const std::string& bucket, const std::string& key, const S3Operation& operation,
                 const std::string& content) {
  constexpr std::array kMethods = {"PUT", "DELETE", "HEAD", "PUT", "PUT",  "PUT",   "DELETE",
                                   "GET", "POST",   "PUT",  "GET", "POST", "DELETE"};
  const S3Action action = operation.action;
  S3Call call{kMethods.at(static_cast<size_t>(action)),
              fmt::format("/{}/{}", bucket, action <= HeadBucket ? "" : key)};
  if (!operation.upload_id.empty()) call.query["uploadId"] = operation.upload_id;
  if (!operation.condition.empty()) {
    call.headers[operation.condition == "*" ? "if-none-match" : "if-match"] = operation.condition;
  }
  if (action == PutObject || action == UploadPart) call.body = content;
  if (action == UploadPart) call.query["partNumber"] = std::to_string(operation.part_number);
  if (action == CreateUpload) call.query["uploads"];
  if (action == CopyOntoItself) {
    call.headers = {{"x-amz-copy-source", call.path}, {"x-amz-metadata-directive", "REPLACE"}};
  }
  if (action == PutTagging) {
    call.query["tagging"];
    call.body =
        fmt::format("<Tagging><TagSet><Tag><Key>{:.20}</Key></Tag></TagSet></Tagging>", content);
  }
  if (action == CompleteUpload) {
    call.body = fmt::format(
        "<CompleteMultipartUpload><Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>"
        "</CompleteMultipartUpload>",
        operation.part_number, operation.md5_hex);
  }
  return call;
}

// Returns the ids of the uploads whose marker or tombstone a store has committed.
std::set<std::string> list_stored_upload_ids(SimulatedCluster& cluster) {
  std::set<std::string> upload_ids;
  for (const SimulatedNode& node : cluster.get_nodes()) {
    if (!node.is_running()) continue;
    for (const PgId pg : node.get_store()->list_pgs()) {
      for (const IndexedObject& object : list_all_objects(*node.get_store(), pg)) {
        if (get_key_space(object.key) != KeySpace::Upload) continue;
        upload_ids.insert(format_upload_id(UploadKeys::parse_key(object.key).value().upload_id));
      }
    }
  }
  return upload_ids;
}

void record_reply(const S3Reply& reply, S3Operation& operation) {
  operation.error_code = reply.error_code;
  ++get_event_counter("simulator_s3_" + (reply.error_code.empty() ? "ok" : reply.error_code));
  if (!reply.error_code.empty()) {
    spdlog::info("S3 error {}: {}", reply.error_code, reply.body);
    RECKON_ASSERT(
        operation.action != GetObject || reply.error_code != "InternalError" || reply.body.empty(),
        "P1: GetObject failed: {}", reply.body);
    return;
  }
  if (operation.action == CreateUpload)
    operation.upload_id = extract_xml_text(reply.body, "UploadId");
  if (operation.action == ListParts) operation.output = extract_xml_text(reply.body, "ETag");
  if (operation.action == GetObject) {
    operation.output = gateway::unquote_etag(reply.etag);
    const std::string md5_hex = compute_md5_hex(reply.body);
    RECKON_ASSERT(operation.output == md5_hex || operation.output == make_multipart_etag(md5_hex),
                  "P4: GetObject returned content that does not have its ETag {}", reply.etag);
  }
  if (operation.action == CompleteUpload) {
    RECKON_COUNT_EVENT("simulator_s3_upload_completed");
    RECKON_ASSERT(extract_xml_text(reply.body, "ETag") == make_multipart_etag(operation.md5_hex),
                  "P3: a completion returned the ETag of other parts");
  }
}

}  // namespace

S3Workload::S3Workload(SimulatedCluster& cluster, Duration duration, double bucket_probability)
    : cluster_(cluster),
      random_(cluster.get_random()),
      cleanup_client_(cluster.add_client()),
      crash_probability_(random_.draw_element({0.0, 0.01, 0.05})) {
  AccessKey key = make_test_key(Role::Gateway);
  key.pool_rights.clear();
  const auto epoch = cluster.wait_for(cluster.call_admin(CreateKeyRequest{key}, 60s));
  RECKON_ASSERT(epoch, "cannot create the gateway key: {}", epoch.error().message);
  CreatePoolRequest request = cluster.get_options().pool;
  request.name = kPermanentBucket;
  const auto pool = cluster.wait_for(cluster.call_admin(request, 60s));
  RECKON_ASSERT(pool, "cannot create the pool: {}", pool.error().message);
  for (const char* name : {"gateway0", "gateway1"}) gateways_.emplace_back(cluster, name, key);
  end_time_ = cluster.get_time() + duration;
  tasks_.spawn(run_rounds(bucket_probability));
}

Task<void> S3Workload::run_rounds(double bucket_probability) {
  for (int number = 0; cluster_.get_time() < end_time_; ++number) {
    co_await sleep_for(cluster_.get_admin_process(), random_.draw_duration(50ms, 1s));
    Round round{kPermanentBucket,
                fmt::format("s3-{}", number),
                {CreateUpload, UploadPart, UploadPart, CompleteUpload, CompleteUpload, GetObject}};
    if (random_.draw_bool(0.25)) round.actions = {PutObject, PutObject, GetObject, GetObject};
    for (const S3Action action :
         {PutObject, CopyOntoItself, PutTagging, DeleteObject, ListParts, AbortUpload}) {
      round.actions.insert(round.actions.end(), random_.draw_element({0, 1, 1}), action);
    }
    const bool has_own_bucket = random_.draw_bool(bucket_probability);
    if (has_own_bucket) {
      round.bucket = fmt::format("{}{}", kBucketPrefix, number);
      round.actions.insert(round.actions.end(),
                           {CreateBucket, CreateBucket, DeleteBucket, HeadBucket, DeleteObject});
      co_await run_operation(round, CreateBucket);
    }
    TaskScope scope;
    const std::array sessions{start_task(scope, run_session(&round)),
                              start_task(scope, run_session(&round)),
                              start_task(scope, run_session(&round))};
    for (const Future<>& session : sessions) co_await session;
    const Result<void> result = check_bucket_history(round.history, !has_own_bucket);
    RECKON_ASSERT(result, "P4: in bucket {}, {}", round.bucket, result.error().message);
  }
}

Task<std::monostate> S3Workload::run_session(Round* round) {
  // A bucket operation takes far longer than the others, which must still overlap all its phases.
  const Duration max_delay = round->bucket.starts_with(kBucketPrefix) ? 1s : 10ms;
  while (round->history.size() < kOperationsPerRound && cluster_.get_time() < end_time_) {
    co_await sleep_for(cluster_.get_admin_process(),
                       random_.draw_log_uniform_duration(max_delay / 1000, max_delay));
    co_await run_operation(*round, random_.draw_element(round->actions));
  }
  co_return {};
}

void S3Workload::draw_arguments(const Round& round, S3Operation& operation) {
  // Returns an empty operation if there is none. It prefers the latest.
  const auto draw_earlier = [&](S3Action action) {
    S3Operation found;
    for (const S3Operation& earlier : round.history) {
      if (earlier.action != action || (earlier.upload_id.empty() && earlier.output.empty()))
        continue;
      if (found.start_time == 0s || random_.draw_bool(0.8)) found = earlier;
    }
    return found;
  };
  const S3Action action = operation.action;
  if ((action == PutObject || action == DeleteObject || action == CompleteUpload) &&
      random_.draw_bool(action == CompleteUpload ? 0.3 : 0.6)) {
    operation.condition =
        action != DeleteObject && random_.draw_bool() ? "*" : draw_earlier(GetObject).output;
  }
  if (action <= CreateUpload) return;
  if (action == CompleteUpload) {
    const S3Operation earlier = draw_earlier(random_.draw_bool(0.3) ? CompleteUpload : UploadPart);
    operation = {action, earlier.upload_id, earlier.part_number, earlier.md5_hex,
                 earlier.action == CompleteUpload ? earlier.condition : operation.condition};
  } else {
    operation.upload_id = draw_earlier(CreateUpload).upload_id;
    if (action == UploadPart) operation.part_number = random_.draw_element({1, 1, 2});
  }
  if (operation.upload_id.empty()) operation = {CreateUpload};
}

Task<void> S3Workload::run_operation(Round& round, S3Action action) {
  S3Operation operation{action};
  std::string content = std::to_string(random_.draw_bits());
  if (random_.draw_bool(0.3)) content.resize(2 * cluster_.get_options().client.chunk_size, '.');
  if (action == PutObject || action == UploadPart) operation.md5_hex = compute_md5_hex(content);
  draw_arguments(round, operation);
  operation.start_time = cluster_.get_time();
  const size_t index = round.history.size();
  round.history.push_back(operation);

  SimulatedGateway& gateway = gateways_[random_.draw_integer(0, gateways_.size() - 1)];
  if (random_.draw_bool(crash_probability_)) {
    cluster_.schedule_event(
        random_.draw_log_uniform_duration(100us, action < HeadBucket ? 1s : 20ms),
        guard_.bind([&gateway] { gateway.restart_process(); }));
  }
  const S3Reply reply =
      co_await gateway.send_call(make_call(round.bucket, round.key, operation, content));
  round.history[index].end_time = cluster_.get_time();
  record_reply(reply, round.history[index]);
  if (operation.action != CreateUpload) co_return;
  if (reply.error_code.empty()) uploads_.created_ids.insert(round.history[index].upload_id);
  if (reply.error_code == "InternalError") uploads_.unknown_creation_keys.insert(round.key);
}

Result<void> S3Workload::remove_leftovers() {
  const MapPointer map = cluster_.get_latest_map();
  if (!map) return make_error(ErrorCode::Unavailable, "no monitor has a map");
  for (const PoolInfo& pool : map->get_pools()) {
    if (!pool.name.starts_with(kBucketPrefix)) continue;
    RECKON_RETURN_IF_ERROR(cluster_.wait_for(
        cluster_.call_admin(DeletePoolRequest{.pool = pool.id, .deletes_objects = true})));
  }
  stored_upload_ids_.merge(list_stored_upload_ids(cluster_));
  RECKON_RETURN_IF_ERROR(abort_uploads(cluster_, cleanup_client_, uploads_));
  uploads_.closed_ids = uploads_.created_ids;
  uploads_.closed_ids.merge(stored_upload_ids_);
  return {};
}

Result<void> S3Workload::abort_uploads(SimulatedCluster& cluster, SimulatedClient& client,
                                       UploadRecord& record) {
  RequestRouter& router = client.get_core().get_router();
  const auto uploads = cluster.wait_for(list_uploads(router, kPermanentBucket, "", 10s));
  RECKON_RETURN_IF_ERROR(uploads);
  for (const ListedUpload& listed : *uploads) {
    const auto& [pool, key, upload_id] = listed.upload;
    RECKON_ASSERT(!record.closed_ids.contains(upload_id), "P4: a listing omitted upload {}",
                  upload_id);
    if (record.created_ids.insert(upload_id).second) {
      const auto creation = record.unknown_creation_keys.extract(key);
      RECKON_ASSERT(!creation.empty(),
                    "P3: upload {} of key {} has no acknowledged or unknown creation", upload_id,
                    key);
      RECKON_COUNT_EVENT("simulator_s3_unknown_creation_applied");
    }
    RECKON_RETURN_IF_ERROR(cluster.wait_for(abort_upload(router, listed.upload, 10s)));
  }
  return {};
}

}  // namespace reckon::simulation
