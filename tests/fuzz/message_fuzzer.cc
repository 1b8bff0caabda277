// Any message or reply that decodes also survives a round trip through its encoding.

#include "all_messages.h"
#include "fuzz/fuzz_target.h"

namespace reckon {
namespace {

template <typename T>
void check_round_trip(const Bytes& body) {
  const Result<T> value = decode<T>(body);
  if (!value) return;
  const Bytes encoded = encode(*value);
  const Result<T> copy = decode<T>(encoded);
  RECKON_ASSERT(copy && encode(*copy) == encoded);
}

template <typename Message>
void check_message(const Bytes& body) {
  check_round_trip<Message>(body);
  if constexpr (requires { typename Message::Reply; }) {
    check_round_trip<typename Message::Reply>(body);
  }
}

template <typename... Messages>
void check_one_message(FuzzedDataProvider& input) {
  const auto check_body = input.PickValueInArray({&check_message<Messages>...});
  check_body(Bytes::copy_from(input.ConsumeRemainingBytesAsString()));
}

}  // namespace

void check_input(FuzzedDataProvider& input) {
  check_one_message<Error, LeaderRequest<GetStatusRequest>, RECKON_ALL_MESSAGES>(input);
}

}  // namespace reckon
