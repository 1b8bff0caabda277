#include "store/log/batch_buffer.h"

#include "common/assertion.h"
#include "runtime/file_system.h"

namespace reckon {

void BatchBuffer::reserve_bytes(size_t size, size_t spare_size) {
  if (copied_.size() + size > copied_.capacity()) {
    copied_.reserve(copied_.size() + size + spare_size);
  }
}

char* BatchBuffer::append_zeros(size_t size) {
  copied_.append(size, '\0');
  return copied_.data() + copied_.size() - size;
}

size_t BatchBuffer::get_alignment_gap(size_t preceding_size, const Bytes& data) const {
  return (reinterpret_cast<uintptr_t>(data.data()) - size() - preceding_size) % File::kSectorSize;
}

void BatchBuffer::append_shared(const Bytes& data) {
  RECKON_ASSERT(get_alignment_gap(0, data) == 0);
  const size_t head_size = std::min<size_t>(round_up_to_sector(size()) - size(), data.size());
  const Bytes sectors = data.slice(head_size, round_down_to_sector(data.size() - head_size));
  append_copy(data.view().substr(0, head_size));
  shared_parts_.push_back({copied_.size(), sectors});
  shared_size_ += sectors.size();
  append_copy(data.view().substr(head_size + sectors.size()));
}

void BatchBuffer::clear() {
  copied_.clear();
  shared_parts_.clear();
  shared_size_ = 0;
}

std::vector<std::string_view> BatchBuffer::get_views() const {
  const std::string_view copied = copied_;
  std::vector<std::string_view> views;
  size_t offset = 0;
  for (const auto& [copied_offset, sectors] : shared_parts_) {
    views.push_back(copied.substr(offset, copied_offset - offset));
    views.push_back(sectors.view());
    offset = copied_offset;
  }
  views.push_back(copied.substr(offset));
  std::erase(views, std::string_view());
  return views;
}

Bytes BatchBuffer::copy_range(size_t offset, size_t size) const {
  size = std::min(size, this->size() - std::min(offset, this->size()));
  return Bytes::create(size, [&](char* destination) {
    size_t copied_size = 0;
    for (std::string_view view : get_views()) {
      const size_t skipped_size = std::min(offset, view.size());
      offset -= skipped_size;
      copied_size += view.copy(destination + copied_size, size - copied_size, skipped_size);
    }
  });
}

std::vector<Bytes> BatchBuffer::get_parts(const std::shared_ptr<const BatchBuffer>& buffer) {
  std::vector<Bytes> parts;
  for (const std::string_view view : buffer->get_views()) parts.emplace_back(buffer, view);
  return parts;
}

}  // namespace reckon
