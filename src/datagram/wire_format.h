#pragma once

// The datagrams between a client and a storage node, and their encryption. docs/formats.md has the
// construction. Performs no I/O.
//
// A request or reply is sent as fragments, each of which is a header, a part of the message
// encrypted with AES-128-GCM, and the tag. Each message has a fresh key.

#include <boost/endian/arithmetic.hpp>

#include "net/aes_gcm.h"
#include "net/secret.h"
#include "runtime/datagram_host.h"

namespace reckon::datagram {

inline constexpr uint8_t kWireVersion = 1;
inline constexpr size_t kMaxMessageSize = 32 * kKiB;
// The object data of one message. The remainder is for the key, the metadata and a map update.
inline constexpr size_t kMaxDataSize = 16 * kKiB;
// The limit of the kernel's segmentation offload.
inline constexpr size_t kMaxFragmentCount = 64;

using RandomId = std::array<uint8_t, 16>;
using TicketSecret = net::Secret<32>;

enum class DatagramKind : uint8_t { Request = 0, Reply = 1, Refusal = 2 };

// Starts every datagram. A refusal has nothing else.
struct CommonHeader {
  uint8_t version = kWireVersion;
  DatagramKind kind{};
  // Zero in a refusal.
  uint8_t fragment_index = 0;
  uint8_t fragment_count = 0;
  RandomId request_id{};
};

// Follows the common header of a request, and precedes the name of the access key.
struct RequestFields {
  boost::endian::little_uint64_t ticket_key_id;
  RandomId ticket_id;
  boost::endian::little_uint32_t node_id;
  boost::endian::little_uint64_t boot_id;
  // The last second of cluster time in which the node may accept the request.
  boost::endian::little_uint32_t expiry_time;
  // By the client's path MTU.
  boost::endian::little_uint16_t datagram_size_limit;
  uint8_t key_name_size;
};

// Follows the common header of a reply.
struct ReplyFields {
  RandomId reply_id;
  boost::endian::little_uint32_t node_id;
};

static_assert(sizeof(CommonHeader) == 20 && sizeof(RequestFields) == 43 &&
              sizeof(ReplyFields) == 20);

// A datagram that is well-formed, but not yet authenticated. Its views refer to the input.
struct Fragment {
  CommonHeader common;
  // Only those of `common.kind` are set.
  RequestFields request{};
  std::string_view key_name;
  ReplyFields reply{};
  // All of the above, as received.
  std::string_view header;
  // With the tag.
  std::string_view ciphertext;
};

std::optional<Fragment> parse_fragment(std::string_view datagram);

// These return a header for seal_message(). `key_name` has at most 255 bytes.
std::string build_request_header(const RandomId& request_id, RequestFields fields,
                                 std::string_view key_name);
std::string build_reply_header(const RandomId& request_id, const ReplyFields& fields);

// A refusal is not authenticated and proves nothing: it only asks the client to use a connection.
// It is smaller than any request.
std::string build_refusal(const RandomId& request_id);

// A node recomputes this for each request, from the current access key and the source address.
TicketSecret derive_ticket_secret(const DatagramHost::TicketKeySecret& ticket_key,
                                  const RandomId& ticket_id, const AccessKey& access_key,
                                  const IpAddress& client_ip);

// The `ticket_key_id` of a request that has no ticket. Its secret has no forward secrecy, and so
// protects only the addresses of storage nodes.
inline constexpr uint64_t kSeedKeyId = UINT64_MAX;

inline TicketSecret derive_seed_secret(const RandomId& ticket_id, const AccessKey& access_key) {
  return derive_ticket_secret({}, ticket_id, access_key, {});
}

struct SealedMessage {
  // As DatagramHost::send_datagrams() takes them.
  std::string datagrams;
  size_t datagram_size = 0;
};

// Encrypts the kind, type and body of `frame`. `header` must contain a new random id. Returns
// nothing if the message exceeds kMaxMessageSize.
std::optional<SealedMessage> seal_message(const TicketSecret& secret, std::string header,
                                          const Frame& frame, size_t datagram_size_limit);

struct OpenedFragment {
  // Equal for two fragments only if they have the same ticket and the same header, apart from the
  // index. Only a holder of the ticket can compute it.
  RandomId message_id{};
  uint8_t index = 0;
  uint8_t count = 0;
  Bytes plaintext;
};

// Returns nothing unless `fragment` is authentic.
std::optional<OpenedFragment> open_fragment(const TicketSecret& secret, const Fragment& fragment);

// Takes the concatenated plaintexts of a message. The result has no call id.
std::optional<Frame> parse_message(const Bytes& message);

}  // namespace reckon::datagram
