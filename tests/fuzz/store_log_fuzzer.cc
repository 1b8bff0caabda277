// The store's record decoder is safe on any bytes, and accepts a record only if it is unchanged.

#include "fuzz/fuzz_target.h"
#include "store/log/log_record.h"

namespace reckon {
namespace {

constexpr LogPosition kPosition;

std::string encode_with_checksums(const RecordCodec& codec, LogRecord record) {
  StoredObject* const object = find_record_object(record);
  const Bytes data = object != nullptr ? std::exchange(object->data, {}) : Bytes();
  const RecordLocation location = RecordCodec::compute_location(record, data.size(), kPosition);
  std::string encoded(location.header_size, '\0');
  codec.encode_header(record, data.view(), location, encoded.data());
  return encoded.append(data.view());
}

}  // namespace

void check_input(FuzzedDataProvider& input) {
  const RecordCodec codec(/*salt=*/1);
  const auto corrupt_offset = input.ConsumeIntegral<uint16_t>();
  const auto corrupt_bits = input.ConsumeIntegralInRange<uint8_t>(1, UINT8_MAX);
  const Bytes bytes = Bytes::copy_from(input.ConsumeRemainingBytesAsString());
  if (const auto located = codec.decode_record(bytes, kPosition)) {
    RECKON_ASSERT(located->get_next_position() > kPosition);
  }

  const Result<LogRecord> record = decode<LogRecord>(bytes);
  if (!record) return;
  std::string encoded = encode_with_checksums(codec, *record);
  const auto located = codec.decode_record(Bytes::copy_from(encoded), kPosition);
  RECKON_ASSERT(located && encode(located->record) == encode(*record) &&
                located->get_next_position() > kPosition);

  encoded[corrupt_offset % encoded.size()] ^= corrupt_bits;
  RECKON_ASSERT(!codec.decode_record(Bytes::copy_from(encoded), kPosition));
}

}  // namespace reckon
