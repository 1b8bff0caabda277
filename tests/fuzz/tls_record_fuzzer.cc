// However a stream of TLS records is split, exactly the application data of the authentic records
// is delivered, and nothing after the first invalid record.

#include "fuzz/fuzz_target.h"
#include "unit/net/tls_record_builder.h"

namespace reckon {
namespace {

using namespace std::string_view_literals;

struct RecordStream {
  std::string ciphertext;
  std::string expected_plaintext;
  bool is_valid = true;
};

RecordStream consume_records(FuzzedDataProvider& input, const net::TrafficSecret& secret) {
  net::TlsRecordBuilder builder(secret);
  RecordStream stream;
  size_t key_update_count = 0;
  while (input.remaining_bytes() > 0) {
    std::string content = input.ConsumeRandomLengthString();
    if (input.ConsumeIntegral<uint8_t>() == 1) {
      stream.ciphertext += content;
      stream.is_valid &= content.empty();
      continue;
    }
    const size_t padding_size = input.ConsumeIntegralInRange<size_t>(0, 17 * kKiB);
    stream.ciphertext += builder.build_record(content + std::string(padding_size, '\0'));
    stream.is_valid &= content.size() + padding_size <= net::TlsRecordLayer::kMaxContentSize + 1;
    content.erase(content.find_last_not_of('\0') + 1);
    if (content == "\x18\0\0\1\0\x16"sv || content == "\x18\0\0\1\1\x16"sv) {
      if (++key_update_count == net::TlsRecordLayer::kMaxKeyUpdatesPerCall) break;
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
  const auto read_size = input.ConsumeIntegralInRange<size_t>(1, 20 * kKiB);
  const net::TrafficSecret secret{{1}};
  const RecordStream stream = consume_records(input, secret);

  net::TlsRecordLayer receiver({{2}}, secret);
  std::vector<char> buffer(read_size + net::TlsRecordLayer::kMaxContentSize);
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
