#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace reckon {

// An immutable, reference-counted byte string. Copies and slices share memory, and may be used
// from different threads.
class Bytes {
 public:
  Bytes() = default;

  // Refers to `view`, which must stay valid and unchanged for as long as `owner` lives.
  Bytes(std::shared_ptr<const void> owner, std::string_view view)
      : owner_(std::move(owner)), view_(view) {}

  // Takes ownership of `text` without copying it.
  static Bytes from_string(std::string text) {
    auto owner = std::make_shared<const std::string>(std::move(text));
    const std::string_view view = *owner;
    return {std::move(owner), view};
  }

  // Allocates `size` bytes and calls `fill(char*)`, which must initialize all of them.
  template <typename Fill>
  static Bytes create(size_t size, Fill&& fill) {
    if (size == 0) return {};
    auto owner = std::make_shared_for_overwrite<char[]>(size);
    char* const data = owner.get();
    std::forward<Fill>(fill)(data);
    return {std::move(owner), {data, size}};
  }

  static Bytes copy_from(std::string_view source) {
    return create(source.size(), [&](char* data) { source.copy(data, source.size()); });
  }

  // Returns up to `length` bytes from `offset`; empty if `offset` is past the end.
  Bytes slice(size_t offset, size_t length = std::string_view::npos) const {
    return {owner_, view_.substr(std::min(offset, view_.size()), length)};
  }

  const char* data() const { return view_.data(); }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  std::string_view view() const { return view_; }
  const std::shared_ptr<const void>& get_owner() const { return owner_; }

  friend bool operator==(const Bytes& left, const Bytes& right) {
    return left.view_ == right.view_;
  }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

}  // namespace reckon
