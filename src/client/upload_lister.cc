#include "client/upload_lister.h"

#include <absl/strings/numbers.h>

#include "client/key_lister.h"
#include "client/upload.h"
#include "common/event_counter.h"
#include "common/stored_value.h"
#include "protocol/object_settings.h"

namespace reckon {
namespace {

using Uploads = std::vector<ListedUpload>;

constexpr size_t kMaxConcurrentKeyCount = 64;
// The share of the timeout in which the pgs must find a member with their whole history.
constexpr int kDirectoryTimeoutDivisor = 4;

class UploadPageBuilder {
 public:
  UploadPageBuilder(RequestRouter& router, const ListOptions& options, MultipartUpload start)
      : router_(router),
        options_(options),
        start_(std::move(start)),
        range_{.prefix = make_object_key(options.prefix), .delimiter = options.delimiter},
        page_{.marker = start_} {}

  Task<Result<UploadPage>> build_page() {
    MapTracker& map_tracker = router_.get_session().map_tracker;
    const RetrySchedule schedule(router_.get_context(), options_.timeout);
    RECKON_CO_RETURN_IF_ERROR(co_await map_tracker.wait_for_pool(start_.pool, schedule));
    range_.start_key = std::max(range_.prefix, make_object_key(start_.key));
    if (range_.is_valid()) {
      const Result<void> listed = co_await list_by_key();
      if (!has_error_code(listed, ErrorCode::Unavailable)) {
        RECKON_CO_RETURN_IF_ERROR(listed);
        co_return std::move(page_);
      }
    }
    RECKON_COUNT_EVENT("client_all_uploads_read");
    const std::string prefix(1, static_cast<char>(KeySpace::Upload));
    const KeyQuery query{start_.pool, {prefix, prefix}, kMaxListLimit};
    Result<Uploads> uploads = co_await read_uploads(query, SIZE_MAX);
    RECKON_CO_RETURN_IF_ERROR(uploads);
    std::ranges::sort(*uploads, {}, [](const ListedUpload& listed) {
      return std::tie(listed.upload.key, listed.upload.upload_id);
    });
    for (ListedUpload& listed : *uploads) add_entry(std::move(listed));
    co_return std::move(page_);
  }

 private:
  // The page, the entry that shows whether another page follows, and the key of `start_`.
  size_t get_batch_size() const { return std::min(options_.limit, kMaxListLimit) + 2; }

  Task<Result<void>> list_by_key() {
    KeyQuery query{.pool = start_.pool,
                   .range = range_,
                   .max_entry_count = get_batch_size(),
                   .lists_uploads = true};
    while (!page_.is_truncated) {
      const Result<std::vector<KeyEntry>> entries =
          co_await list_keys(router_, query, options_.timeout / kDirectoryTimeoutDivisor);
      RECKON_CO_RETURN_IF_ERROR(entries);
      RECKON_CO_RETURN_IF_ERROR(co_await add_keys(*entries));
      if (entries->size() < query.max_entry_count) break;
      query.range.start_key = range_.get_next_start_key(entries->back().key);
    }
    co_return {};
  }

  Task<Result<void>> add_keys(const std::vector<KeyEntry>& entries) {
    TaskScope tasks;
    std::vector<Future<Result<Uploads>>> results;
    for (size_t index = 0; index < entries.size() && !page_.is_truncated; ++index) {
      while (results.size() < std::min(entries.size(), index + kMaxConcurrentKeyCount)) {
        results.push_back(start_task(tasks, read_uploads_of_key(entries[results.size()].key)));
      }
      Result<Uploads> uploads = co_await results[index];
      RECKON_CO_RETURN_IF_ERROR(uploads);
      for (ListedUpload& listed : *uploads) add_entry(std::move(listed));
    }
    co_return {};
  }

  Task<Result<Uploads>> read_uploads_of_key(std::string object_key) {
    const std::string name = object_key.substr(1);
    // A common prefix needs only the key.
    const ListedUpload key_entry{.upload = {.key = name}};
    if (range_.find_common_prefix(object_key)) co_return Uploads(1, key_entry);

    UploadKeys first{get_key_hash(object_key)};
    UploadId start_id;
    if (name == start_.key && absl::SimpleHexAtoi(start_.upload_id, &start_id.value) &&
        format_upload_id(start_id) == start_.upload_id) {
      first.upload_id = start_id;
    }
    const KeyQuery query{
        start_.pool,
        {make_internal_prefix(KeySpace::Upload, first.key_hash), first.make_marker_key()},
        get_batch_size(),
        first.key_hash};
    if (name == start_.key && start_.upload_id.empty()) co_return Uploads();
    co_return co_await read_uploads(query, options_.limit, name);
  }

  // Reads the markers of `query` until more than `min_count` are after `start_` and, if `name` is
  // not empty, have that name.
  Task<Result<Uploads>> read_uploads(KeyQuery query, size_t min_count, std::string_view name = {}) {
    Uploads uploads;
    while (uploads.size() <= min_count) {
      const Result<std::vector<KeyEntry>> entries =
          co_await list_keys(router_, query, options_.timeout);
      RECKON_CO_RETURN_IF_ERROR(entries);
      std::vector<std::string> keys;
      for (const KeyEntry& entry : *entries) {
        if (entry.info.tag == kMultipartTag) keys.push_back(entry.key);
      }
      const Result<std::vector<ReadResult>> records =
          co_await read_keys(router_, start_.pool, keys, options_.timeout);
      RECKON_CO_RETURN_IF_ERROR(records);
      for (size_t index = 0; index < keys.size(); ++index) {
        // A marker that was deleted after the listing has no data.
        const Result<UploadMarker> marker = decode_stored<UploadMarker>((*records)[index].data);
        const std::optional<UploadKeys> upload_keys = UploadKeys::parse_key(keys[index]);
        if (!marker || !upload_keys || (!name.empty() && marker->object_name != name)) continue;
        MultipartUpload upload{start_.pool, marker->object_name,
                               format_upload_id(upload_keys->upload_id)};
        if (std::string storage_class = find_storage_class((*records)[index].metadata);
            !storage_class.empty()) {
          page_.storage_classes[upload.upload_id] = std::move(storage_class);
        }
        if (is_after(upload, start_)) uploads.push_back({std::move(upload), marker->creation_time});
      }
      if (entries->size() < query.max_entry_count) break;
      query.range.start_key = get_key_successor(entries->back().key);
    }
    co_return uploads;
  }

  // Ordering by id, not by time, keeps `marker` meaningful after its upload is aborted.
  static bool is_after(const MultipartUpload& entry, const MultipartUpload& marker) {
    if (entry.key != marker.key) return entry.key > marker.key;
    return !marker.upload_id.empty() && entry.upload_id > marker.upload_id;
  }

  // Ignores an upload that is not after the last entry.
  void add_entry(ListedUpload listed) {
    const std::string object_key = make_object_key(listed.upload.key);
    const std::optional<std::string_view> common_prefix = range_.find_common_prefix(object_key);
    MultipartUpload entry = listed.upload;
    if (common_prefix) entry = {.key = std::string(common_prefix->substr(1))};
    if (!object_key.starts_with(range_.prefix) || !is_after(entry, page_.marker)) return;
    page_.is_truncated = page_.uploads.size() + page_.common_prefixes.size() == options_.limit;
    if (page_.is_truncated) return;
    if (common_prefix) {
      page_.common_prefixes.push_back(entry.key);
    } else {
      page_.uploads.push_back(std::move(listed));
    }
    page_.marker = std::move(entry);
  }

  RequestRouter& router_;
  const ListOptions& options_;
  const MultipartUpload start_;
  KeyRange range_;
  UploadPage page_;
};

}  // namespace

Task<Result<UploadPage>> list_upload_page(RequestRouter& router, std::string pool,
                                          ListOptions options, std::string start_after_id) {
  UploadPageBuilder builder(router, options,
                            {std::move(pool), options.start_after, std::move(start_after_id)});
  co_return co_await builder.build_page();
}

}  // namespace reckon
