// No changed datagram is authentic, and the unchanged ones yield their message in any order.

#include "datagram/reassembler.h"
#include "fuzz/fuzz_target.h"

namespace reckon {
namespace {

using namespace datagram;

std::optional<OpenedFragment> open_datagram(std::string_view bytes) {
  const std::optional<Fragment> fragment = parse_fragment(bytes);
  return fragment ? open_fragment({}, *fragment) : std::nullopt;
}

std::vector<std::string> seal_frame(FuzzedDataProvider& input, const Frame& frame) {
  const std::string header =
      input.ConsumeBool() ? build_request_header({}, {}, input.ConsumeRandomLengthString(UINT8_MAX))
                          : build_reply_header({}, {});
  const size_t size_limit = input.ConsumeIntegral<uint16_t>();
  const std::optional<SealedMessage> sealed = seal_message({}, header, frame, size_limit);
  if (!sealed) return {};
  RECKON_ASSERT(sealed->datagram_size <= std::max(size_limit, kMinDatagramSizeLimit));
  std::vector<std::string> datagrams;
  for (size_t offset = 0; offset < sealed->datagrams.size(); offset += sealed->datagram_size) {
    datagrams.push_back(sealed->datagrams.substr(offset, sealed->datagram_size));
  }
  return datagrams;
}

// The holder of a ticket can authenticate fragments of any size. The id determines the count.
void add_arbitrary_fragment(FuzzedDataProvider& input, Reassembler& reassembler) {
  const auto count = input.ConsumeIntegralInRange<uint8_t>(1, kMaxFragmentCount);
  const auto index = input.ConsumeIntegralInRange<uint8_t>(0, count - 1);
  std::string plaintext = input.ConsumeRandomLengthString(8);
  plaintext.resize(input.ConsumeIntegralInRange<size_t>(1, kMaxMessageSize));
  const auto message =
      reassembler.add_fragment({{count}, index, count, Bytes::from_string(plaintext)});
  if (!message) return;
  RECKON_ASSERT(message->size() <= kMaxMessageSize);
  const std::optional<Frame> frame = parse_message(*message);
  if (!frame) return;
  RECKON_ASSERT(frame->kind <= FrameKind::Notice);
  RECKON_ASSERT(frame->kind == static_cast<FrameKind>(message->view().front()));
}

}  // namespace

void check_input(FuzzedDataProvider& input) {
  std::string body(input.ConsumeIntegralInRange<size_t>(0, kMaxMessageSize), 0);
  for (size_t index = 0; index < body.size(); ++index) body[index] = static_cast<char>(index % 251);
  const std::vector<std::string> datagrams =
      seal_frame(input, {FrameKind::Reply, {}, 0, Bytes::from_string(body)});

  Reassembler reassembler;
  std::optional<Bytes> message;
  for (std::vector<std::string> remaining = datagrams; !remaining.empty(); remaining.pop_back()) {
    RECKON_ASSERT(!message);
    std::swap(remaining.back(),
              remaining[input.ConsumeIntegralInRange<size_t>(0, remaining.size() - 1)]);
    std::string changed = remaining.back();
    const auto offset = input.ConsumeIntegralInRange<size_t>(0, changed.size());
    const auto length = input.ConsumeIntegral<uint16_t>();
    changed.replace(offset, length, input.ConsumeRandomLengthString());
    RECKON_ASSERT(!open_datagram(changed) || std::ranges::count(datagrams, changed) > 0);
    add_arbitrary_fragment(input, reassembler);
    message = reassembler.add_fragment(open_datagram(remaining.back()).value());
  }
  RECKON_ASSERT(datagrams.empty() || parse_message(message.value()).value().body.view() == body);
}

}  // namespace reckon
