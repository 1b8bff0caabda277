#include "datagram/wire_format.h"

#include <nettle/hmac.h>

#include <cstring>

#include "common/assertion.h"

namespace reckon::datagram {
namespace {

using net::AesGcm;

// A TLS ticket has "ticket/" at the position of this label, so no secret serves both.
constexpr std::string_view kTicketLabel = "datagram/";
constexpr size_t kIndexOffset = offsetof(CommonHeader, fragment_index);
constexpr size_t kCountOffset = offsetof(CommonHeader, fragment_count);
constexpr size_t kMaxHeaderSize = sizeof(CommonHeader) + sizeof(RequestFields) + UINT8_MAX;
constexpr size_t kMinFragmentCapacity = kMinDatagramSizeLimit - kMaxHeaderSize - AesGcm::kTagSize;
static_assert(kMaxFragmentCount * kMinFragmentCapacity >= kMaxMessageSize);

// Precedes the body in the plaintext.
struct MessagePrefix {
  FrameKind kind;
  boost::endian::little_uint16_t type;
};

template <typename T>
std::string_view view_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

template <typename T>
bool consume_value(std::string_view& input, T& value) {
  if (input.size() < sizeof value) return false;
  input.copy(reinterpret_cast<char*>(&value), sizeof value);
  input.remove_prefix(sizeof value);
  return true;
}

std::string concatenate(std::initializer_list<std::string_view> parts) {
  std::string result;
  result.reserve(128);
  for (const std::string_view part : parts) result += part;
  return result;
}

// GnuTLS wraps these functions of Nettle, and triples their cost.
net::Secret<32> compute_hmac(std::span<const uint8_t> key,
                             std::initializer_list<std::string_view> message_parts) {
  hmac_sha256_ctx context;
  hmac_sha256_set_key(&context, key.size(), key.data());
  for (const std::string_view part : message_parts) {
    hmac_sha256_update(&context, part.size(), reinterpret_cast<const uint8_t*>(part.data()));
  }
  net::Secret<32> digest;
  hmac_sha256_digest(&context, digest.bytes.size(), digest.bytes.data());
  ::explicit_bzero(&context, sizeof context);
  return digest;
}

struct MessageKey {
  AesGcm cipher;
  RandomId message_id;
};

// HKDF-Expand (RFC 5869) of one block. Its info is `header` with a fragment index of 0, and so has
// the direction, the node and the random ids.
MessageKey derive_message_key(const TicketSecret& secret, std::string_view header) {
  std::array<char, kMaxHeaderSize + 1> input;
  header.copy(input.data(), header.size());
  input[kIndexOffset] = 0;
  input[header.size()] = 1;
  const net::Secret<32> output = compute_hmac(secret.bytes, {{input.data(), header.size() + 1}});
  net::Secret<sizeof(AesGcm::Key)> key;
  RandomId message_id;
  std::memcpy(key.bytes.data(), output.bytes.data(), key.bytes.size());
  std::memcpy(message_id.data(), &output.bytes[key.bytes.size()], message_id.size());
  return {AesGcm(key.bytes), message_id};
}

AesGcm::Nonce make_nonce(uint8_t fragment_index) { return {fragment_index}; }

// Reads the concatenation of a prefix and the parts of a frame's body.
class MessageReader {
 public:
  MessageReader(std::string_view prefix, const Frame& frame) : frame_(frame), part_(prefix) {}

  void append_bytes(size_t size, std::string& output) {
    while (size > 0) {
      while (part_.empty()) {
        part_ = (next_index_ == 0 ? frame_.body : frame_.continuation[next_index_ - 1]).view();
        ++next_index_;
      }
      const std::string_view bytes = part_.substr(0, size);
      output += bytes;
      part_.remove_prefix(bytes.size());
      size -= bytes.size();
    }
  }

 private:
  const Frame& frame_;
  std::string_view part_;
  size_t next_index_ = 0;
};

}  // namespace

std::optional<Fragment> parse_fragment(std::string_view datagram) {
  Fragment fragment;
  std::string_view input = datagram;
  const CommonHeader& common = fragment.common;
  if (!consume_value(input, fragment.common) || common.version != kWireVersion) return std::nullopt;
  switch (common.kind) {
    case DatagramKind::Refusal:
      return input.empty() ? std::optional(fragment) : std::nullopt;
    case DatagramKind::Request:
      if (!consume_value(input, fragment.request)) return std::nullopt;
      fragment.key_name = input.substr(0, fragment.request.key_name_size);
      input.remove_prefix(fragment.key_name.size());
      break;
    case DatagramKind::Reply:
      if (!consume_value(input, fragment.reply)) return std::nullopt;
      break;
    default:
      return std::nullopt;
  }
  if (input.size() <= AesGcm::kTagSize || input.size() > kMaxMessageSize + AesGcm::kTagSize ||
      common.fragment_index >= common.fragment_count || common.fragment_count > kMaxFragmentCount) {
    return std::nullopt;
  }
  fragment.header = datagram.substr(0, datagram.size() - input.size());
  fragment.ciphertext = input;
  return fragment;
}

std::string build_request_header(const RandomId& request_id, RequestFields fields,
                                 std::string_view key_name) {
  RECKON_ASSERT(key_name.size() <= UINT8_MAX);
  fields.key_name_size = key_name.size();
  const CommonHeader common{.kind = DatagramKind::Request, .request_id = request_id};
  return concatenate({view_bytes(common), view_bytes(fields), key_name});
}

std::string build_reply_header(const RandomId& request_id, const ReplyFields& fields) {
  const CommonHeader common{.kind = DatagramKind::Reply, .request_id = request_id};
  return concatenate({view_bytes(common), view_bytes(fields)});
}

std::string build_refusal(const RandomId& request_id) {
  const CommonHeader common{.kind = DatagramKind::Refusal, .request_id = request_id};
  return std::string(view_bytes(common));
}

TicketSecret derive_ticket_secret(const DatagramHost::TicketKeySecret& ticket_key,
                                  const RandomId& ticket_id, const AccessKey& access_key,
                                  const IpAddress& client_ip) {
  return compute_hmac(ticket_key, {access_key.secret, kTicketLabel, view_bytes(ticket_id),
                                   view_bytes(client_ip), access_key.name});
}

std::optional<SealedMessage> seal_message(const TicketSecret& secret, std::string header,
                                          const Frame& frame, size_t datagram_size_limit) {
  const size_t message_size = sizeof(MessagePrefix) + frame.get_body_size();
  if (message_size > kMaxMessageSize) return std::nullopt;
  const size_t overhead = header.size() + AesGcm::kTagSize;
  const size_t capacity =
      std::min(message_size, std::max(datagram_size_limit, kMinDatagramSizeLimit) - overhead);
  const size_t count = (message_size + capacity - 1) / capacity;
  header[kCountOffset] = static_cast<char>(count);
  MessageKey key = derive_message_key(secret, header);

  const MessagePrefix prefix{frame.kind, frame.type.value};
  MessageReader reader(view_bytes(prefix), frame);
  SealedMessage sealed{.datagram_size = overhead + capacity};
  std::string& output = sealed.datagrams;
  output.reserve(message_size + count * overhead);
  for (size_t index = 0; index < count; ++index) {
    header[kIndexOffset] = static_cast<char>(index);
    output += header;
    const size_t offset = output.size();
    reader.append_bytes(std::min(capacity, message_size - index * capacity), output);
    output.append(AesGcm::kTagSize, 0);
    key.cipher.encrypt(make_nonce(index), header, std::span(output).subspan(offset));
  }
  return sealed;
}

std::optional<OpenedFragment> open_fragment(const TicketSecret& secret, const Fragment& fragment) {
  if (fragment.common.kind == DatagramKind::Refusal) return std::nullopt;
  MessageKey key = derive_message_key(secret, fragment.header);
  const uint8_t index = fragment.common.fragment_index;
  bool is_authentic = false;
  Bytes plaintext = Bytes::create(fragment.ciphertext.size() - AesGcm::kTagSize, [&](char* data) {
    is_authentic =
        key.cipher.decrypt(make_nonce(index), fragment.header, fragment.ciphertext, data);
  });
  if (!is_authentic) return std::nullopt;
  return OpenedFragment{key.message_id, index, fragment.common.fragment_count,
                        std::move(plaintext)};
}

std::optional<Frame> parse_message(const Bytes& message) {
  MessagePrefix prefix;
  std::string_view input = message.view();
  if (!consume_value(input, prefix) || prefix.kind > FrameKind::Notice) return std::nullopt;
  return Frame{prefix.kind, MessageType{prefix.type}, 0, message.slice(sizeof prefix)};
}

}  // namespace reckon::datagram
