#include "net/tls_record_layer.h"

#include <gnutls/crypto.h>

#include <boost/endian/conversion.hpp>

#include "common/assertion.h"
#include "net/gnutls_status.h"

namespace reckon::net {
namespace {

using namespace std::string_view_literals;

// A header is this content type and legacy version, and then the 16-bit size of the payload.
constexpr std::string_view kHeaderPrefix = "\x17\x03\x03";
constexpr size_t kHeaderSize = kHeaderPrefix.size() + 2;
// A payload is the content, its type, optional zeros and the tag.
constexpr size_t kMinPayloadSize = 1 + AesGcm::kTagSize;

// The two KeyUpdate messages. The second asks the receiver to send one too.
constexpr std::string_view kKeyUpdate = "\x18\0\0\1\0"sv;
constexpr std::string_view kKeyUpdateWithRequest = "\x18\0\0\1\1"sv;
constexpr char kFatalAlertLevel = 2;
// RFC 8446 section 5.5 limits one AES-GCM key to 2^24.5 records.
constexpr uint64_t kMaxRecordsPerKey = 1 << 22;

// HKDF-Expand-Label with an empty context.
template <size_t kSize>
Secret<kSize> expand_label(TrafficSecret secret, std::string_view label) {
  constexpr std::string_view kPrefix = "tls13 ";
  // The output size, and the length-prefixed label and context.
  std::array<uint8_t, 32> info{0, kSize, static_cast<uint8_t>(kPrefix.size() + label.size())};
  const uint8_t* end = std::ranges::copy(label, std::ranges::copy(kPrefix, &info[3]).out).out + 1;
  const gnutls_datum_t secret_datum{secret.bytes.data(), sizeof secret.bytes};
  const gnutls_datum_t info_datum{info.data(), static_cast<unsigned>(end - info.data())};
  Secret<kSize> output;
  check_gnutls_status(gnutls_hkdf_expand(GNUTLS_MAC_SHA256, &secret_datum, &info_datum,
                                         output.bytes.data(), kSize));
  return output;
}

}  // namespace

TlsRecordLayer::TrafficKey::TrafficKey(const TrafficSecret& traffic_secret)
    : secret(traffic_secret),
      cipher(expand_label<sizeof(AesGcm::Key)>(secret, "key").bytes),
      initialization_vector(expand_label<sizeof(AesGcm::Nonce)>(secret, "iv")) {}

TlsRecordLayer::TrafficKey TlsRecordLayer::TrafficKey::derive_successor() const {
  return TrafficKey(expand_label<sizeof secret.bytes>(secret, "traffic upd"));
}

AesGcm::Nonce TlsRecordLayer::TrafficKey::take_nonce() {
  AesGcm::Nonce nonce = initialization_vector.bytes;
  uint8_t* const suffix = &nonce[nonce.size() - sizeof record_count];
  boost::endian::store_big_u64(suffix, boost::endian::load_big_u64(suffix) ^ record_count++);
  return nonce;
}

void TlsRecordLayer::Writer::append_plaintext(std::string_view plaintext) {
  while (!plaintext.empty()) {
    if (content_size_ == 0) {
      records_.update_send_key_if_due(output_);
      output_.append(kHeaderSize, '\0');
    }
    const std::string_view part = plaintext.substr(0, kMaxContentSize - content_size_);
    plaintext.remove_prefix(part.size());
    output_ += part;
    content_size_ += part.size();
    if (content_size_ == kMaxContentSize) finish_record();
  }
}

void TlsRecordLayer::Writer::finish_record() {
  if (content_size_ == 0) return;
  records_.seal_record(ContentType::ApplicationData, std::exchange(content_size_, 0), output_);
}

void TlsRecordLayer::encrypt(std::string_view plaintext, std::string& output) {
  update_send_key_if_due(output);
  Writer writer(*this, output);
  writer.append_plaintext(plaintext);
  writer.finish_record();
}

void TlsRecordLayer::update_send_key_if_due(std::string& output) {
  if (!is_key_update_due_ && send_key_.record_count < kMaxRecordsPerKey) return;
  is_key_update_due_ = false;
  append_record(ContentType::Handshake, kKeyUpdate, output);
  send_key_ = send_key_.derive_successor();
}

void TlsRecordLayer::seal_record(ContentType type, size_t content_size, std::string& output) {
  const size_t payload_size = content_size + kMinPayloadSize;
  output.append(kMinPayloadSize, static_cast<char>(type));
  const std::span record = std::span(output).last(kHeaderSize + payload_size);
  kHeaderPrefix.copy(record.data(), kHeaderPrefix.size());
  boost::endian::store_big_u16(reinterpret_cast<uint8_t*>(&record[kHeaderPrefix.size()]),
                               payload_size);
  send_key_.cipher.encrypt(send_key_.take_nonce(), {record.data(), kHeaderSize},
                           record.subspan(kHeaderSize));
}

void TlsRecordLayer::append_record(ContentType type, std::string_view content,
                                   std::string& output) {
  output.append(kHeaderSize, '\0');
  output += content;
  seal_record(type, content.size(), output);
}

void TlsRecordLayer::append_alert(std::string& output) {
  if (const std::optional<Alert> alert = std::exchange(unsent_alert_, std::nullopt)) {
    append_record(ContentType::Alert, std::string{kFatalAlertLevel, static_cast<char>(*alert)},
                  output);
  }
}

tl::unexpected<Error> TlsRecordLayer::fail_with_alert(Alert alert, std::string_view cause) {
  unsent_alert_ = alert;
  return make_error(ErrorCode::ProtocolError, "TLS error: {}", cause);
}

Result<size_t> TlsRecordLayer::parse_record_size(std::string_view input) {
  if (input.size() < kHeaderSize) return kHeaderSize;
  const size_t payload_size =
      boost::endian::load_big_u16(reinterpret_cast<const uint8_t*>(&input[kHeaderPrefix.size()]));
  if (!input.starts_with(kHeaderPrefix) || payload_size < kMinPayloadSize) {
    return fail_with_alert(Alert::UnexpectedMessage, "invalid record header");
  }
  if (payload_size > kMinPayloadSize + kMaxContentSize) {
    return fail_with_alert(Alert::RecordOverflow, "a record exceeds 16 KiB");
  }
  return kHeaderSize + payload_size;
}

Result<size_t> TlsRecordLayer::decrypt(std::string_view ciphertext, std::span<char> plaintext) {
  RECKON_ASSERT(plaintext.size() >= ciphertext.size() + kMaxContentSize);
  call_key_update_count_ = 0;
  size_t total_size = 0;
  while (true) {
    const Result<std::string_view> record = take_record(ciphertext);
    RECKON_RETURN_IF_ERROR(record);
    if (record->empty()) return total_size;
    const Result<size_t> size = decrypt_record(*record, &plaintext[total_size]);
    RECKON_RETURN_IF_ERROR(size);
    total_size += *size;
    std::string().swap(partial_record_);
  }
}

Result<std::string_view> TlsRecordLayer::take_record(std::string_view& ciphertext) {
  // At most three passes: for the rest of the header, for the payload, and to return the record.
  while (true) {
    const Result<size_t> size =
        parse_record_size(partial_record_.empty() ? ciphertext : partial_record_);
    RECKON_RETURN_IF_ERROR(size);
    if (partial_record_.size() == *size) return partial_record_;
    const std::string_view part = ciphertext.substr(0, *size - partial_record_.size());
    ciphertext.remove_prefix(part.size());
    if (part.empty() || part.size() == *size) return part;
    partial_record_.reserve(*size);
    partial_record_ += part;
  }
}

Result<size_t> TlsRecordLayer::decrypt_record(std::string_view record, char* output) {
  if (!receive_key_.cipher.decrypt(receive_key_.take_nonce(), record.substr(0, kHeaderSize),
                                   record.substr(kHeaderSize), output)) {
    return fail_with_alert(Alert::BadRecordMac, "a record failed authentication");
  }
  const std::string_view padded(output, record.size() - kHeaderSize - AesGcm::kTagSize);
  const std::string_view content = padded.substr(0, padded.find_last_not_of('\0'));
  const ContentType type{content.size() < padded.size() ? padded[content.size()] : '\0'};
  if (type == ContentType::ApplicationData) return content.size();
  RECKON_RETURN_IF_ERROR(handle_control_message(type, content));
  return 0;
}

Result<void> TlsRecordLayer::handle_control_message(ContentType type, std::string_view content) {
  if (type == ContentType::Alert && content.size() == 2) {
    const char* const name =
        gnutls_alert_get_name(static_cast<gnutls_alert_description_t>(content[1] & 0x7f));
    // The peer has closed the connection, and a new one may work.
    return make_error(ErrorCode::ConnectionLost, "the peer sent the TLS alert \"{}\"",
                      name != nullptr ? name : "unknown");
  }
  if (type != ContentType::Handshake ||
      (content != kKeyUpdate && content != kKeyUpdateWithRequest)) {
    return fail_with_alert(
        Alert::UnexpectedMessage,
        fmt::format("unexpected record of content type {}", static_cast<uint8_t>(type)));
  }
  if (++call_key_update_count_ > kMaxKeyUpdatesPerCall) {
    return fail_with_alert(Alert::UnexpectedMessage, "too many key updates");
  }
  receive_key_ = receive_key_.derive_successor();
  if (content == kKeyUpdateWithRequest) is_key_update_due_ = true;
  return {};
}

}  // namespace reckon::net
