#include "simulation/s3/bucket_model.h"

#include <map>
#include <set>

#include "gateway/s3/digest.h"
#include "http/text_encoding.h"

namespace reckon::simulation {
namespace {

using enum S3Action;

struct ModelResult {
  std::string error_code;
  std::string output;
};

struct UploadModel {
  std::map<uint32_t, std::string> parts;
  // Empty while the upload is open.
  std::string closing_request;

  friend auto operator<=>(const UploadModel&, const UploadModel&) = default;
};

class BucketModel {
 public:
  explicit BucketModel(bool exists) : exists_(exists) {}

  ModelResult apply_operation(const S3Operation& operation) {
    if (operation.action == CreateBucket) {
      return {std::exchange(exists_, true) ? "BucketAlreadyOwnedByYou" : ""};
    }
    if (!exists_) return {"NoSuchBucket"};
    switch (operation.action) {
      case DeleteBucket:
        if (!etag_.empty()) return {"BucketNotEmpty"};
        *this = BucketModel(false);
        return {};
      case HeadBucket:
        return {};
      case PutObject:
        return write_object(operation.condition, operation.md5_hex, operation.md5_hex);
      case CopyOntoItself:
        return etag_.empty() ? ModelResult{"NoSuchKey"} : write_object("", md5_hex_, md5_hex_);
      case PutTagging:
        return {etag_.empty() ? "NoSuchKey" : ""};
      case DeleteObject:
        return write_object(operation.condition, "", "");
      case GetObject:
        return {etag_.empty() ? "NoSuchKey" : "", etag_};
      case CreateUpload:
        if (!operation.upload_id.empty()) uploads_[operation.upload_id];
        return {};
      default:
        return apply_to_upload(operation);
    }
  }

  friend auto operator<=>(const BucketModel&, const BucketModel&) = default;

 private:
  ModelResult write_object(const std::string& condition, std::string md5_hex, std::string etag) {
    if (!condition.empty() && condition != "*" && etag_.empty()) return {"NoSuchKey"};
    if (!condition.empty() && etag_ != (condition == "*" ? "" : condition)) {
      return {"PreconditionFailed"};
    }
    md5_hex_ = std::move(md5_hex);
    etag_ = std::move(etag);
    return {};
  }

  ModelResult apply_to_upload(const S3Operation& operation) {
    if (!uploads_.contains(operation.upload_id)) return {"NoSuchUpload"};
    auto& [parts, closing_request] = uploads_[operation.upload_id];
    const std::string request =
        fmt::format("{} {} {} {}", static_cast<int>(operation.action), operation.part_number,
                    operation.md5_hex, operation.condition);
    if (!closing_request.empty()) return {request == closing_request ? "" : "NoSuchUpload"};

    ModelResult result;
    if (operation.action == ListParts) {
      for (const auto& [number, md5_hex] : parts) result.output += md5_hex;
      return result;
    }
    if (operation.action == UploadPart) {
      parts[operation.part_number] = operation.md5_hex;
      return result;
    }
    if (operation.action == CompleteUpload) {
      const auto part = parts.find(operation.part_number);
      if (part == parts.end() || part->second != operation.md5_hex) return {"InvalidPart"};
      result = write_object(operation.condition, part->second, make_multipart_etag(part->second));
      if (!result.error_code.empty()) return result;
    }
    parts.clear();
    closing_request = request;
    return result;
  }

  bool exists_;
  // Both are empty if the key is absent.
  std::string md5_hex_;
  std::string etag_;
  std::map<std::string, UploadModel> uploads_;
};

bool has_unknown_outcome(const S3Operation& operation) {
  return operation.error_code == "InternalError";
}

bool was_refused(const S3Operation& operation) {
  return operation.error_code == "ServiceUnavailable" ||
         operation.error_code == "InsufficientCapacity" ||
         operation.error_code == "ConditionalRequestConflict";
}

// A depth-first search for an order, which visits each set of operations and state once.
class OrderSearch {
 public:
  explicit OrderSearch(std::span<const S3Operation> history) : history_(history) {
    for (const S3Operation& operation : history) is_ordered_.push_back(was_refused(operation));
  }

  bool extend_order(const BucketModel& model) {
    Duration first_end_time = Duration::max();
    for (size_t index = 0; index < history_.size(); ++index) {
      if (is_ordered_[index] || has_unknown_outcome(history_[index])) continue;
      first_end_time = std::min(first_end_time, history_[index].end_time);
    }
    if (first_end_time == Duration::max()) return true;
    if (!visited_.emplace(is_ordered_, model).second) return false;
    unexplained_end_time_ = std::max(unexplained_end_time_, first_end_time);

    for (size_t index = 0; index < history_.size(); ++index) {
      const S3Operation& operation = history_[index];
      if (is_ordered_[index] || operation.start_time > first_end_time) continue;
      BucketModel next = model;
      const auto [error_code, output] = next.apply_operation(operation);
      if (has_unknown_outcome(operation)
              ? next == model
              : error_code != operation.error_code || output != operation.output) {
        continue;
      }
      is_ordered_[index] = true;
      if (extend_order(next)) return true;
      is_ordered_[index] = false;
    }
    return false;
  }

  Duration get_unexplained_end_time() const { return unexplained_end_time_; }

 private:
  std::span<const S3Operation> history_;
  std::vector<bool> is_ordered_;
  std::set<std::pair<std::vector<bool>, BucketModel>> visited_;
  Duration unexplained_end_time_{};
};

std::string describe_s3_operation(const S3Operation& operation) {
  constexpr std::array kActionNames = {
      "CreateBucket", "DeleteBucket",   "HeadBucket", "PutObject",    "CopyOntoItself",
      "PutTagging",   "DeleteObject",   "GetObject",  "CreateUpload", "UploadPart",
      "ListParts",    "CompleteUpload", "AbortUpload"};
  return fmt::format("{}..{} us {} upload={:.4} part={} md5={:.4} condition={:.4} -> {} {:.4}",
                     operation.start_time / 1us, operation.end_time / 1us,
                     kActionNames.at(static_cast<size_t>(operation.action)), operation.upload_id,
                     operation.part_number, operation.md5_hex, operation.condition,
                     operation.error_code.empty() ? "ok" : operation.error_code, operation.output);
}

}  // namespace

std::string make_multipart_etag(const std::string& md5_hex) {
  return encode_hex(gateway::compute_digest("md5", decode_hex(md5_hex).value())) + "-1";
}

Result<void> check_bucket_history(std::span<const S3Operation> history, bool exists_initially) {
  OrderSearch search(history);
  if (search.extend_order(BucketModel(exists_initially))) return {};
  std::string lines;
  for (const S3Operation& operation : history) {
    if (operation.start_time > search.get_unexplained_end_time()) continue;
    lines.append("\n").append(describe_s3_operation(operation));
  }
  return make_error(ErrorCode::Corrupt, "no order explains the request that ended at {} us:{}",
                    search.get_unexplained_end_time() / 1us, lines);
}

}  // namespace reckon::simulation
