// However a stream of TLS records is split, exactly the application data of the authentic records
// is delivered, and nothing after the first invalid record.

#include "fuzz/fuzz_target.h"
#include "unit/net/tls_record_builder.h"

namespace reckon {
namespace {

using namespace std::string_view_literals;

constexpr size_t kMaxRecordCount = net::TlsRecordLayer::kMaxKeyUpdatesPerCall;
constexpr size_t kMaxContentSize = net::TlsRecordLayer::kMaxContentSize;

struct RecordStream {
  std::string ciphertext;
  std::string expected_plaintext;
  bool is_valid = true;
};

RecordStream consume_records(FuzzedDataProvider& input, const net::TrafficSecret& secret) {
  net::TlsRecordBuilder builder(secret);
  RecordStream stream;
  for (size_t count = 0; count < kMaxRecordCount && input.remaining_bytes() > 0; ++count) {
    std::string content = input.ConsumeRandomLengthString();
    if (input.ConsumeIntegral<uint8_t>() == 1) {
      stream.ciphertext += content;
      stream.is_valid &= content.empty();
      continue;
    }
    const auto padding_size =
        input.PickValueInArray<size_t>({0, 0, 0, 1, 2, 16, 255, kMaxContentSize - 4});
    stream.ciphertext += builder.build_record(content + std::string(padding_size, '\0'));
    stream.is_valid &= content.size() + padding_size <= kMaxContentSize + 1;
    content.erase(content.find_last_not_of('\0') + 1);
    if (content == "\x18\0\0\1\0\x16"sv || content == "\x18\0\0\1\1\x16"sv) {
      builder.update_key();
    } else if (!content.ends_with('\x17')) {
      stream.is_valid = false;
    } else if (stream.is_valid) {
      stream.expected_plaintext.append(content, 0, content.size() - 1);
    }
  }
  return stream;
}

}  // namespace

void check_input(FuzzedDataProvider& input) {
  const auto read_count = input.ConsumeIntegralInRange<size_t>(1, 128);
  const net::TrafficSecret secret{{1}};
  const RecordStream stream = consume_records(input, secret);

  net::TlsRecordLayer receiver({{2}}, secret);
  const size_t read_size = stream.ciphertext.size() / read_count + 1;
  std::vector<char> buffer(read_size + kMaxContentSize);
  std::string plaintext;
  Result<size_t> size = 0;
  for (size_t offset = 0; size && offset < stream.ciphertext.size(); offset += read_size) {
    size = receiver.decrypt(stream.ciphertext.substr(offset, read_size), buffer);
    plaintext.append(buffer.data(), size.value_or(0));
  }
  RECKON_ASSERT(stream.expected_plaintext.starts_with(plaintext));
  RECKON_ASSERT(!stream.is_valid || (size && plaintext == stream.expected_plaintext));
}

}  // namespace reckon
