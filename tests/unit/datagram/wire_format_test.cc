#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

#include "datagram/reassembler.h"
#include "datagram/replay_filter.h"

namespace reckon::datagram {
namespace {

using Datagrams = std::vector<std::string>;

AccessKey make_key(std::string name = "app", char secret_byte = 's') {
  return {std::move(name), std::string(AccessKey::kSecretSize, secret_byte)};
}

TicketSecret make_secret() { return derive_ticket_secret({1}, {2}, make_key(), {3}); }

std::string make_request_header() {
  return build_request_header({4}, {5, {2}, 6, 7, 8, 1472}, "app");
}

Datagrams seal_body(const std::string& header, const std::string& body, size_t size_limit = 1472) {
  const Frame frame{FrameKind::Request, MessageType{101}, 0, Bytes::from_string(body)};
  const SealedMessage sealed =
      seal_message(make_secret(), header, frame, size_limit).value_or(SealedMessage{});
  Datagrams datagrams;
  for (size_t offset = 0; offset < sealed.datagrams.size(); offset += sealed.datagram_size) {
    datagrams.push_back(sealed.datagrams.substr(offset, sealed.datagram_size));
  }
  return datagrams;
}

// Returns the body of the first message that `datagrams` complete.
std::optional<std::string> open_body(const Datagrams& datagrams,
                                     const TicketSecret& secret = make_secret()) {
  Reassembler reassembler;
  for (const std::string& datagram : datagrams) {
    const std::optional<Fragment> fragment = parse_fragment(datagram);
    const auto opened = fragment ? open_fragment(secret, *fragment) : std::nullopt;
    const auto message = opened ? reassembler.add_fragment(*opened) : std::nullopt;
    const auto frame = message ? parse_message(*message) : std::nullopt;
    if (frame) return std::string(frame->body.view());
  }
  return std::nullopt;
}

// The expected bytes were computed from docs/formats.md, with Python's hmac and cryptography.
TEST(WireFormat, MatchesItsSpecification) {
  EXPECT_EQ(
      boost::algorithm::hex_lower(seal_body(make_request_header(), "body").at(0)),
      "01000001040000000000000000000000000000000500000000000000020000000000000000000000000000000600"
      "0000070000000000000008000000c00503617070ee3c8ec06a32f06e3de3f643a447bd225290c62b7038d8");
  EXPECT_EQ(boost::algorithm::hex_lower(seal_body(build_reply_header({4}, {{9}, 6}), "body").at(0)),
            "01010001040000000000000000000000000000000900000000000000000000000000000006000000db1251"
            "24f4e61e2917599b13351364755a63ec6a9bf4c1");
}

TEST(WireFormat, UsesTheFewestDatagramsWithinTheSizeLimit) {
  const std::string body(kMaxDataSize, 'x');
  EXPECT_EQ(seal_body(make_request_header(), body, 59'972).size(), 1);
  const Datagrams datagrams = seal_body(make_request_header(), body, 1472);
  EXPECT_EQ(datagrams.size(), 12);
  EXPECT_EQ(datagrams.front().size(), 1472);
  EXPECT_TRUE(seal_body(make_request_header(), std::string(kMaxMessageSize, 'x')).empty());
}

TEST(WireFormat, RejectsEveryChangedBitAndEveryTruncation) {
  for (const std::string& header : {make_request_header(), build_reply_header({4}, {{9}, 6})}) {
    const std::string datagram = seal_body(header, "body").at(0);
    ASSERT_EQ(open_body({datagram}), "body");
    for (size_t bit_index = 0; bit_index < 8 * datagram.size(); ++bit_index) {
      std::string changed = datagram;
      changed[bit_index / 8] = static_cast<char>(changed[bit_index / 8] ^ (1 << (bit_index % 8)));
      EXPECT_FALSE(open_body({changed, datagram.substr(0, bit_index / 8)})) << bit_index;
    }
  }
}

TEST(WireFormat, TicketDependsOnEachOfItsInputs) {
  const Datagrams datagrams = seal_body(make_request_header(), "body");
  EXPECT_FALSE(open_body(datagrams, derive_ticket_secret({9}, {2}, make_key(), {3})));
  EXPECT_FALSE(open_body(datagrams, derive_ticket_secret({1}, {9}, make_key(), {3})));
  EXPECT_FALSE(open_body(datagrams, derive_ticket_secret({1}, {2}, make_key("other"), {3})));
  EXPECT_FALSE(open_body(datagrams, derive_ticket_secret({1}, {2}, make_key("app", 't'), {3})));
  EXPECT_FALSE(open_body(datagrams, derive_ticket_secret({1}, {2}, make_key(), {9})));
}

TEST(WireFormat, EqualFragmentsHaveDifferentCiphertexts) {
  const Datagrams datagrams = seal_body(make_request_header(), std::string(5000, 'x'));
  EXPECT_NE(datagrams.at(1).substr(100, 32), datagrams.at(2).substr(100, 32));
}

TEST(Reassembler, AcceptsAnyOrderAndDuplicates) {
  const std::string body = std::string(1500, 'a') + std::string(1500, 'b');
  const Datagrams parts = seal_body(make_request_header(), body);
  ASSERT_EQ(parts.size(), 3);
  EXPECT_FALSE(open_body({parts[2], parts[2], parts[0]}));
  EXPECT_EQ(open_body({parts[2], parts[2], parts[0], parts[1]}), body);
}

TEST(Reassembler, NeverMixesTwoRepliesToOneRequest) {
  const Datagrams first = seal_body(build_reply_header({4}, {{1}, 6}), std::string(2000, 'a'));
  const Datagrams second = seal_body(build_reply_header({4}, {{2}, 6}), std::string(2000, 'b'));
  EXPECT_EQ(open_body({first.at(0), second.at(1), second.at(0)}), std::string(2000, 'b'));
}

TEST(Reassembler, BoundsItsMemory) {
  Reassembler reassembler;
  const Bytes part = Bytes::from_string(std::string(kMaxMessageSize / 2 + 1, 'x'));
  EXPECT_FALSE(reassembler.add_fragment({{}, 0, 2, part}));
  EXPECT_FALSE(reassembler.add_fragment({{}, 1, 2, part}));
  EXPECT_EQ(reassembler.get_incomplete_count(), 0);
  for (uint64_t index = 0; index < 2 * Reassembler::kMaxIncompleteCount; ++index) {
    reassembler.add_fragment({std::bit_cast<RandomId>(std::array{index, index}), 0, 2, part});
  }
  EXPECT_EQ(reassembler.get_incomplete_count(), Reassembler::kMaxIncompleteCount);
}

using enum ReplayFilter::Verdict;

TEST(ReplayFilter, NeverAcceptsARequestTwice) {
  ReplayFilter filter;
  const ClusterTime expiry_time(106s);
  EXPECT_EQ(filter.record_request({1}, expiry_time, ClusterTime(90s)), Refused);
  EXPECT_EQ(filter.record_request({1}, expiry_time, ClusterTime(100s)), Accepted);
  EXPECT_EQ(filter.record_request({1}, expiry_time, ClusterTime(106s)), Duplicate);
  EXPECT_EQ(filter.record_request({1}, expiry_time, ClusterTime(107s)), Refused);
  EXPECT_EQ(filter.record_request({1}, expiry_time, ClusterTime(100s)), Refused);
}

TEST(ReplayFilter, RefusesNewRequestsWhileItIsFull) {
  ReplayFilter filter(/*max_count=*/1);
  EXPECT_EQ(filter.record_request({1}, ClusterTime(6s), ClusterTime(0s)), Accepted);
  EXPECT_EQ(filter.record_request({2}, ClusterTime(9s), ClusterTime(3s)), Refused);
  EXPECT_EQ(filter.record_request({1}, ClusterTime(6s), ClusterTime(3s)), Duplicate);
  EXPECT_EQ(filter.record_request({3}, ClusterTime(9s), ClusterTime(7s)), Accepted);
}

}  // namespace
}  // namespace reckon::datagram
