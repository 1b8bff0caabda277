#include "gateway/payload/upload_history.h"

namespace reckon::gateway {
namespace {

// An entry is needed only until the storage nodes can show that its version is older than a
// request.
constexpr size_t kMaxVersionCount = 65'536;

}  // namespace

void UploadHistory::add_writer(VersionId version, Writer writer) {
  const std::scoped_lock lock(mutex_);
  writers_[versions_.emplace_back(version)] = writer;
  if (versions_.size() <= kMaxVersionCount) return;
  writers_.erase(versions_.front());
  versions_.pop_front();
}

std::optional<UploadHistory::Writer> UploadHistory::find_writer(VersionId version) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = writers_.find(version);
  return entry == writers_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace reckon::gateway
