#pragma once

#include "pg/recovery/copy_estimator.h"
#include "pg/recovery/copy_page_sizer.h"
#include "pg/recovery/page_fetcher.h"

namespace reckon {

// Copies the ranges that a member of a writable activation lacks, and tells the monitors what the
// member holds.
//
// Copying goes strictly from new to old. A holder omits a version that it has replaced, so a range
// can be claimed only by a store that already holds everything above it. A version that is
// corrupt on every holder is stored as a placeholder, so that copying continues below it.
//
// A full store copies too, because it needs the missed deletions to free space. It stores objects
// as placeholders, and copies their data once it has space.
class Recovery {
 public:
  explicit Recovery(ActivationContext& context);

  // Starts any work that is due under the current map.
  void start_due_work();

  // Returns false only if the store has no placeholder in this pg. Cheap enough for every read.
  bool may_have_placeholders() const { return may_have_placeholders_; }

 private:
  enum class CopyMode : uint8_t {
    // Stores every version of a page, and claims its range.
    ClaimRange,
    // Without room for more keys: stores only the versions that replace an object.
    ReplaceObjects,
    // Stores only the versions that are placeholders.
    FillPlaceholders,
  };

  struct CopyPlan {
    SequenceRange gap;
    // The fewest live holders of any missing range.
    size_t copy_count = 0;
    CopyMode mode = CopyMode::ClaimRange;
    // See find_fallback_holder().
    std::optional<NodeId> fallback_holder;
  };

  bool has_placeholders() const;
  std::optional<CopyPlan> plan_copy() const;
  std::optional<CopyPlan> plan_claim() const;
  std::optional<CopyPlan> plan_replacement() const;
  std::optional<CopyPlan> plan_placeholder_fill() const;
  size_t count_fewest_copies(const RangeSet& ranges) const;
  bool has_unreported_copies() const;
  bool is_report_due() const;

  Task<void> run_recovery();
  Task<Result<void>> copy_throttled_page(CopyPlan plan);
  Task<Result<void>> copy_fallback_page(CopyPlan plan);
  Task<Result<void>> copy_page(CopyPlan plan, uint32_t max_bytes);
  Task<Result<void>> dispute_one_sided_versions(const FetchedPage& fetched);
  Task<void> fetch_intact_copies(CopyReply& page);
  Task<void> store_page(CopyReply& page, CopyPlan plan);
  bool should_store_version(const StoredObject& object, CopyMode mode) const;
  void store_version(StoredObject object);
  Task<void> report_claims();
  void apply_record(const Result<PgRecord>& record);

  ActivationContext& context_;
  PgContext& node_;
  bool may_have_placeholders_;
  bool has_logged_wait_ = false;
  // A holder has been slow for longer than PgOptions::slow_holder_timeout.
  bool replaces_slow_holder_ = false;
  // The modes that claim nothing continue at these sequence numbers.
  Sequence next_replacement_sequence_ = context_.activation.start_after;
  Sequence next_fill_sequence_ = context_.activation.start_after;
  MonotonicTime next_purge_report_time_;
  // Of the last page, if that was left to be written while the next one is fetched.
  std::optional<Future<>> pending_sync_;
  // These are tried again once no other holder that is down answers.
  std::set<NodeId> failed_fallback_holders_;
  CopyPageSizer page_sizer_;
  CopyEstimator estimator_;
  TaskScope tasks_;
};

}  // namespace reckon
