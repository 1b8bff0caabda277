#include "pg/usage/moving_usage_meter.h"

#include "map/placement.h"
#include "pg/context/transfer_options.h"
#include "pg/holders/copy_count.h"
#include "pg/holders/holder_client.h"
#include "protocol/large_object.h"

namespace reckon {
namespace {

constexpr size_t kMaxUsageLookupCount = 128;

}  // namespace

PgSizes get_stored_sizes(const Store& store, PgId pg) {
  const PgContents contents = store.get_contents(pg);
  return {contents.usage.size_bytes, contents.upload_bytes, contents.overhead_bytes,
          contents.usage.object_count};
}

bool needs_usage_meter(const ActivationContext& active) {
  const auto has_history =
      std::bind_front(has_recorded_history, std::cref(active.replica.get_record()));
  return active.is_primary() && !active.has_whole_history() &&
         std::ranges::none_of(active.activation.members, has_history);
}

void MovingUsageMeter::start_update(PgView view) {
  if (task_.get_task_count() == 0) task_.spawn(update_sizes(std::move(view)));
}

MovingUsageMeter::ContentSizes MovingUsageMeter::get_content_sizes(std::string_view key,
                                                                   const ObjectInfo& info) {
  const bool is_object = info.exists() && get_key_space(key) == KeySpace::Object;
  return {is_object ? info.size_bytes : 0, info.kind == ObjectKind::Inline ? info.size_bytes : 0,
          is_object ? 1U : 0U};
}

Task<void> MovingUsageMeter::update_sizes(PgView view) {
  if (!baseline_) baseline_ = co_await fetch_baseline(view);
  lacks_holder_ = !baseline_;
  if (!baseline_) co_return;
  RangeSet uncounted = context_.store.get_replica(view.pg).claims;
  uncounted.remove(baseline_->counted_ranges);
  for (SequenceRange range : uncounted.ranges) {
    while (!range.is_empty()) {
      co_await sleep_for(context_.scheduler, 0s);
      const SequenceScan scan =
          co_await context_.store.scan_sequences(view.pg, range, kMaxUsageLookupCount);
      if (const bool is_counted = co_await count_versions(view, scan.objects); !is_counted) {
        sizes_.reset();
        co_return baseline_.reset();
      }
      range = scan.remainder;
    }
  }
  baseline_->counted_ranges.add(uncounted);
  const uint64_t inherited_chunk_bytes = co_await sum_inherited_chunks(view.pg);
  inherited_upload_bytes_ = baseline_->open_upload_bytes + inherited_chunk_bytes;
  const ContentSizes& total = baseline_->total;
  sizes_ = {
      total.object_bytes, total.inline_bytes - std::min(total.inline_bytes, total.object_bytes),
      std::max(baseline_->overhead_bytes, context_.store.get_contents(view.pg).overhead_bytes),
      total.object_count};
}

Task<std::unique_ptr<MovingUsageMeter::Baseline>> MovingUsageMeter::fetch_baseline(
    const PgView& view) {
  const RangeSet missing =
      context_.store.get_replica(view.pg).claims.get_missing({0, view.committed});
  const ReadHolderUsageRequest request{view};
  for (const NodeId holder : rank_read_sources(context_, view, missing)) {
    if (std::ranges::count(view.record.writable.members, holder, &Member::node_id) > 0) continue;
    const Result<ReadHolderUsageRequest::Reply> reply = co_await context_.call_peer(
        holder, request, make_transfer_options(context_.options.transfer_timeout, Channel::Data));
    if (!reply || reply->claims.get_prefix_end() == 0) continue;
    const PgSizes& sizes = reply->sizes;
    co_return std::make_unique<Baseline>(
        Baseline{holder,
                 reply->claims,
                 sizes.overhead_bytes,
                 reply->claims,
                 {sizes.object_bytes, sizes.object_bytes + sizes.upload_bytes, sizes.object_count},
                 {},
                 reply->open_upload_bytes});
  }
  co_return nullptr;
}

Task<bool> MovingUsageMeter::count_versions(const PgView& view,
                                            const std::vector<IndexedObject>& versions) {
  std::map<uint64_t, Future<Result<LookupReply>>> lookups;
  for (const IndexedObject& version : versions) {
    const uint64_t hash = hash_object_name(version.key);
    if (baseline_->corrected_keys.contains(hash)) continue;
    lookups[hash] =
        context_.call_peer(baseline_->holder, LookupRequest{view, version.key, {.length = 0}},
                           make_transfer_options(context_.options.transfer_timeout, Channel::Data));
  }
  for (const IndexedObject& version : versions) {
    const uint64_t hash = hash_object_name(version.key);
    if (!baseline_->corrected_keys.contains(hash)) {
      const Result<LookupReply> reply = co_await lookups.at(hash);
      if (!reply || reply->claims != baseline_->holder_claims) co_return false;
      if (reply->version >= version.info.sequence) continue;
      // The size of a corrupt version is unknown, so it still counts.
      baseline_->corrected_keys[hash] =
          get_content_sizes(version.key, reply->object.value_or(StoredObject()).info);
    }
    const ContentSizes sizes = get_content_sizes(version.key, version.info);
    const ContentSizes previous = std::exchange(baseline_->corrected_keys.at(hash), sizes);
    baseline_->total.object_bytes += sizes.object_bytes - previous.object_bytes;
    baseline_->total.inline_bytes += sizes.inline_bytes - previous.inline_bytes;
    baseline_->total.object_count += sizes.object_count - previous.object_count;
    if (const std::optional<UploadKeys> upload = UploadKeys::parse_key(version.key);
        upload && sizes.inline_bytes > previous.inline_bytes) {
      baseline_->new_chunk_bytes[upload->make_marker_key()] +=
          sizes.inline_bytes - previous.inline_bytes;
    }
  }
  co_return true;
}

Task<uint64_t> MovingUsageMeter::sum_inherited_chunks(PgId pg) {
  std::map<std::string, uint64_t>& uploads = baseline_->new_chunk_bytes;
  uint64_t byte_count = 0;
  for (auto upload = uploads.begin(); upload != uploads.end();) {
    co_await context_.prefetch_object(pg, upload->first);
    if (context_.store.find_object(pg, upload->first).sequence == 0) {
      byte_count += (upload++)->second;
    } else {
      upload = uploads.erase(upload);
    }
  }
  co_return byte_count;
}

}  // namespace reckon
