#include "gateway/s3/object_tags.h"

#include "http/http_message.h"
#include "http/text_encoding.h"
#include "protocol/object_settings.h"

namespace reckon::gateway {
namespace {

constexpr size_t kMaxTagCount = 10;
constexpr size_t kMaxKeyLength = 128;
constexpr size_t kMaxValueLength = 256;

size_t count_characters(std::string_view utf8_text) {
  return std::ranges::count_if(utf8_text, [](char byte) { return (byte & 0xC0) != 0x80; });
}

}  // namespace

S3Result<std::string> encode_tags(TagList tags) {
  std::ranges::sort(tags);
  if (tags.size() > kMaxTagCount ||
      std::ranges::adjacent_find(tags, {}, &TagList::value_type::first) != tags.end()) {
    return make_http_error(kInvalidTag, "an object may have {} tags, with distinct keys",
                           kMaxTagCount);
  }
  std::string text;
  for (const auto& [key, value] : tags) {
    if (key.empty() || count_characters(key) > kMaxKeyLength ||
        count_characters(value) > kMaxValueLength) {
      return make_http_error(kInvalidTag,
                             "a tag has a key of 1 to {} characters and a value of at most {}",
                             kMaxKeyLength, kMaxValueLength);
    }
    text +=
        fmt::format("{}{}={}", text.empty() ? "" : "&", encode_percent(key), encode_percent(value));
  }
  return text;
}

S3Result<TagList> decode_tags(std::string_view text) {
  const HttpResult<RequestTarget> target = parse_request_target(fmt::format("?{}", text));
  if (!target)
    return make_http_error(kInvalidTag, "in {}, {}", kTaggingName, target.error().message);
  return TagList(target->query.begin(), target->query.end());
}

TagList find_tags(const Metadata& metadata) {
  const auto entry = find_setting(metadata, kTaggingName);
  return entry == metadata.end() ? TagList() : decode_tags(entry->second).value_or(TagList());
}

}  // namespace reckon::gateway
