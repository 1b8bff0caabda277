#include "client/attempts/attempt_policy.h"

#include <gtest/gtest.h>

namespace reckon {
namespace {

constexpr MonotonicTime kStartTime{100s};

// An operation that started at kStartTime. A read has the targets 0 to 2, and a put only 0.
struct PolicyInput {
  explicit PolicyInput(RequestKind kind) {
    history.kind = kind;
    for (uint32_t id = 0; id < (kind == RequestKind::Read ? 3 : 1); ++id) {
      observations.targets.push_back({.path = {NodeId{id}}});
    }
  }

  PolicyInput send(uint32_t id, Duration offset, Payer payer = Payer::Window) {
    const AttemptTarget& target = observations.targets[id];
    history.add_attempt({target.path, target.medium, payer, kStartTime + offset});
    return *this;
  }
  // The latest attempt fails.
  PolicyInput fail(ErrorCode code, Duration offset, Duration min_retry_delay = 0s) {
    Attempt& attempt = history.attempts.back();
    attempt.is_pending = false;
    const MonotonicTime time = kStartTime + offset;
    history.last_failure = {code, time, time - attempt.send_time, min_retry_delay};
    return *this;
  }
  PolicyInput query(Duration offset) {
    history.query_time = kStartTime + offset;
    history.has_queried_since_attempt = true;
    return *this;
  }
  template <typename T>
  PolicyInput set(T AttemptHistory::* field, std::type_identity_t<T> value) {
    history.*field = value;
    return *this;
  }
  template <typename T>
  PolicyInput set(T Observations::* field, std::type_identity_t<T> value) {
    observations.*field = value;
    return *this;
  }
  // Changes the first target.
  template <typename T>
  PolicyInput set(T AttemptTarget::* field, std::type_identity_t<T> value) {
    observations.targets[0].*field = value;
    return *this;
  }
  // The first attempt makes progress.
  PolicyInput transfer() {
    history.attempts.front().is_transferring = true;
    return *this;
  }
  PolicyInput at(Duration offset) {
    observations.time = kStartTime + offset;
    return *this;
  }

  AttemptHistory history{.first_send_time = kStartTime};
  Observations observations{.time = kStartTime, .reply_timeout = 25ms, .connect_timeout = 50ms};
};

PolicyInput make_read() { return PolicyInput(RequestKind::Read); }
PolicyInput make_put() {
  return PolicyInput(RequestKind::Mutation).set(&Observations::reply_timeout, 100ms);
}
PolicyInput make_datagram_put() { return make_put().set(&AttemptTarget::medium, Medium::Datagram); }
PolicyInput make_large_put() {
  return make_put()
      .set(&AttemptHistory::channel, Channel::Bulk)
      .set(&AttemptHistory::size_bytes, kMiB);
}
NodePath make_relayed_path(uint32_t relay_id) { return {.node = NodeId{0}, .relay_id = relay_id}; }

std::string describe_action(const AttemptAction& action) {
  constexpr std::array kKinds = {"wait", "send", "probe", "poll", "ping", "connect and ping"};
  constexpr std::array kMedia = {" as datagram", "", " on new connection"};
  constexpr std::array kPayers = {" in window", " on budget", ""};
  std::string text = kKinds.at(static_cast<size_t>(action.kind));
  if (action.target != nullptr) text += fmt::format(" {}", action.target->path.node);
  text += kMedia.at(static_cast<size_t>(action.medium));
  text += kPayers.at(static_cast<size_t>(action.payer));
  if (action.kind > AttemptAction::Kind::Send) return text;
  return fmt::format("{} until {}", text, (action.wake_time - kStartTime) / 1ms);
}

template <typename Result>
struct PolicyRow {
  std::string_view name;
  PolicyInput input;
  Result expected;
};

void expect_actions(const std::vector<PolicyRow<std::string_view>>& rows) {
  for (const auto& [name, input, expected] : rows) {
    EXPECT_EQ(describe_action(decide_next_action(input.history, input.observations)), expected)
        << name;
  }
}

TEST(AttemptPolicy, FirstAttempts) {
  expect_actions({
      {"read", make_read(), "send 0 in window until 25"},
      {"cold", make_read().set(&AttemptTarget::medium, Medium::NewConnection),
       "send 0 on new connection in window until 75"},
      {"worse rank", make_read().set(&AttemptTarget::rank, TargetRank::Slow),
       "send 1 in window until 25"},
      {"congested", make_read().set(&Observations::is_congested, true),
       "send 0 in window until 1000"},
      {"debt delays a hedge", make_read().set(&Observations::is_budget_overdrawn, true),
       "send 0 in window until 1000"},
      {"debt delays no small put", make_put().set(&Observations::is_budget_overdrawn, true),
       "send 0 in window until 100"},
      {"failed primary", make_put().set(&AttemptTarget::has_failed, true), "send 0 until 0"},
      {"one failed member", make_read().set(&AttemptTarget::has_failed, true),
       "send 0 in window until 25"},
      {"no target", make_put().set(&Observations::targets, {}), "poll on budget"},
  });
}

TEST(AttemptPolicy, NewPathPassesTheWindow) {
  const auto sent = [] { return make_put().send(0, 0s).at(10ms); };
  expect_actions({
      {"same path", sent(), "wait until 100"},
      {"new primary", sent().set(&AttemptTarget::path, {NodeId{7}}), "send 7 in window until 110"},
      {"restarted primary", sent().set(&AttemptTarget::path, {NodeId{0}, BootId{2}}),
       "send 0 in window until 110"},
      {"relay", sent().set(&AttemptTarget::path, make_relayed_path(1)),
       "send 0 in window until 110"},
      {"end of a relay",
       make_put()
           .set(&AttemptTarget::path, make_relayed_path(1))
           .send(0, 0s)
           .set(&AttemptTarget::path, {}),
       "wait until 100"},
      {"next member", make_read().send(0, 0s).fail(ErrorCode::ConnectFailed, 1ms).at(1ms),
       "send 1 in window until 26"},
      {"next member in a cut-off",
       make_read()
           .send(0, 0s)
           .fail(ErrorCode::ConnectFailed, 1ms)
           .at(5ms)
           .set(&Observations::is_cut_off, true),
       "poll on budget"},
      {"end of an outage",
       make_datagram_put().send(0, 0s).at(3s).set(&Observations::outage_end_time, kStartTime + 3s),
       "send 0 as datagram in window until 3100"},
      {"datagram that congestion has dropped",
       make_datagram_put().send(0, 0s).at(2s).set(&Observations::is_congested, true),
       "send 0 as datagram in window until 3000"},
  });
}

TEST(AttemptPolicy, LongQueueDelaysNoPollBeyondAnOutage) {
  const auto queued = [] { return make_put().set(&AttemptTarget::queue_time, 10s).send(0, 0s); };
  expect_actions({
      {"overdue", queued().at(100ms), "wait until 2000"},
      {"outage", queued().at(2s), "poll on budget"},
      {"after a poll", queued().query(2s).at(2s), "wait until 3000"},
      {"recent map", queued().at(2s).set(&Observations::poll_reply_time, kStartTime + 1500ms),
       "wait until 2500"},
      {"shared poll", queued().at(2s).set(&Observations::is_poll_due, false), "wait until 2020"},
      {"end of the queue", queued().query(9500ms).at(9500ms), "wait until 10000"},
  });
}

TEST(AttemptPolicy, OverdueAttempts) {
  const auto hedged = [] { return make_read().send(0, 0s).send(1, 25ms, Payer::Budget); };
  expect_actions({
      {"hedge", make_read().send(0, 0s).at(25ms), "send 1 on budget until 50"},
      {"second hedge", hedged().at(50ms), "send 2 on budget until 75"},
      {"refused hedge", hedged().fail(ErrorCode::Unavailable, 26ms).at(26ms), "wait until 50"},
      {"no member is left", hedged().send(2, 50ms, Payer::Budget).at(75ms), "poll on budget"},
      {"hot pg", make_read().set(&AttemptTarget::queue_time, 2s).send(0, 0s).at(25ms),
       "wait until 1000"},
      {"put", make_put().send(0, 0s).at(100ms), "poll on budget"},
      {"after a poll", make_put().send(0, 0s).query(100ms).at(100ms), "wait until 180"},
      {"shared poll", make_put().send(0, 0s).at(100ms).set(&Observations::is_poll_due, false),
       "wait until 180"},
      {"long back-off", make_put().send(0, 0s).query(1600ms).at(1600ms), "wait until 2000"},
      {"back-off while servers answer",
       make_put().send(0, 0s).query(1600ms).at(1600ms).set(&Observations::answered_send_time,
                                                           kStartTime + 1500ms),
       "wait until 1850"},
  });
}

TEST(AttemptPolicy, CutOff) {
  const auto cut_off = [](Duration last_send_offset) {
    return make_datagram_put()
        .send(0, 0s)
        .at(3s)
        .set(&Observations::is_cut_off, true)
        .set(&Observations::last_send_time, kStartTime + last_send_offset)
        .set(&AttemptTarget::is_unreachable, true);
  };
  expect_actions({
      {"monitor", cut_off(2500ms).set(&Observations::is_monitor_due, true), "poll on budget"},
      {"no monitor is due", cut_off(2500ms), "wait until 3500"},
      {"one datagram a second", cut_off(2s), "send 0 as datagram until 3000"},
      {"a monitor answers", cut_off(2s).set(&Observations::poll_reply_time, kStartTime + 3s),
       "connect and ping 0 on budget"},
  });
}

TEST(AttemptPolicy, Refusals) {
  const auto refused = [](ErrorCode code, Duration offset, Duration min_retry_delay = 0s) {
    return make_put().send(0, 0s).fail(code, offset, min_retry_delay).at(offset);
  };
  expect_actions({
      {"back-off", refused(ErrorCode::Unavailable, 1ms), "wait until 5"},
      {"jitter", refused(ErrorCode::Unavailable, 1ms).set(&AttemptHistory::jitter, 0.5),
       "wait until 3"},
      {"poll first", refused(ErrorCode::Unavailable, 1ms).at(5ms), "poll on budget"},
      {"then retry", refused(ErrorCode::Unavailable, 1ms).query(5ms).at(5ms),
       "send 0 on budget until 105"},
      {"no hedge in a blocked pg",
       make_read()
           .send(1, 0s)
           .fail(ErrorCode::Unavailable, 600ms)
           .send(0, 600ms, Payer::Budget)
           .set(&AttemptTarget::last_reply_time, kStartTime + 300ms)
           .at(700ms),
       "wait until 1100"},
      {"held by the node", refused(ErrorCode::Unavailable, 250ms), "poll on budget"},
      {"requested delay", refused(ErrorCode::Overloaded, 1ms, 300ms), "wait until 301"},
      {"no poll in overload", refused(ErrorCode::Overloaded, 1ms).at(5ms),
       "send 0 on budget until 105"},
      {"hot pg", refused(ErrorCode::Unavailable, 1ms).set(&AttemptTarget::queue_time, 5s),
       "wait until 2001"},
  });
}

TEST(AttemptPolicy, Repetitions) {
  const auto lost_twice = [] {
    return make_datagram_put().send(0, 0s).send(0, 500ms, Payer::Budget).query(1s).at(1s);
  };
  expect_actions({
      {"datagram", make_datagram_put().send(0, 0s).query(100ms).at(100ms),
       "send 0 as datagram on budget until 200"},
      {"interval doubles", lost_twice().query(900ms).at(900ms), "wait until 1125"},
      {"nothing is answered", lost_twice(), "send 0 as datagram on budget until 1100"},
      {"isolated loss", lost_twice().set(&Observations::answered_send_time, kStartTime + 900ms),
       "send 0 on new connection on budget until 1150"},
      {"connection", make_put().send(0, 0s).query(2s).at(2s), "send 0 on budget until 2100"},
      {"stalled connection",
       make_put().send(0, 0s).query(2s).at(2s).set(&AttemptTarget::is_stalled, true),
       "wait until 2500"},
      {"stalled former relay",
       make_put()
           .set(&AttemptTarget::path, make_relayed_path(1))
           .send(0, 0s)
           .set(&AttemptTarget::path, {})
           .set(&AttemptTarget::is_stalled, true)
           .query(100ms)
           .at(100ms),
       "send 0 on budget until 200"},
      {"large body", make_large_put().send(0, 0s).query(2s).at(2s), "probe 0 on budget"},
      {"transfer", make_large_put().send(0, 0s).at(9s).transfer(), "wait until 9100"},
      {"transfer beside a relay",
       make_large_put().send(0, 0s).at(1s).transfer().set(&AttemptTarget::path,
                                                          make_relayed_path(1)),
       "wait until 1100"},
  });
}

TEST(AttemptPolicy, RelaySearch) {
  const auto unreachable = [] {
    return make_put().send(0, 0s).set(&AttemptTarget::is_unreachable, true);
  };
  const auto relayed = [] {
    return make_put().set(&AttemptTarget::path, make_relayed_path(1)).send(0, 0s);
  };
  expect_actions({
      {"fault", unreachable().at(100ms), "connect and ping 0 on budget"},
      {"shared ping",
       unreachable().query(100ms).at(100ms).set(&AttemptTarget::next_ping_time, kStartTime + 150ms),
       "wait until 150"},
      {"congestion", unreachable().at(1s).set(&Observations::is_congested, true),
       "ping 0 on budget"},
      {"long congestion",
       unreachable()
           .at(2s)
           .set(&AttemptTarget::is_stalled, true)
           .set(&Observations::is_congested, true),
       "connect and ping 0 on budget"},
      {"queue on its link", unreachable().at(1s).set(&AttemptTarget::queue_time, 1s),
       "poll on budget"},
      {"refusal through a relay", relayed().fail(ErrorCode::Unavailable, 250ms).at(250ms),
       "poll on budget"},
      {"silent relay", relayed().at(500ms), "connect and ping 0 on budget"},
  });
}

TEST(AttemptPolicy, LinkFaults) {
  const auto stalled = [] { return make_put().send(0, 0s).set(&AttemptTarget::is_stalled, true); };
  const std::vector<PolicyRow<AttemptFault>> rows = {
      {"not overdue", stalled().at(99ms), AttemptFault::None},
      {"stalled", stalled().at(100ms), AttemptFault::Unreachable},
      {"acknowledged", make_put().send(0, 0s).at(5s), AttemptFault::Silent},
      {"busy node", stalled().at(1s).set(&AttemptTarget::last_reply_time, kStartTime + 990ms),
       AttemptFault::None},
      {"slow node", stalled().at(999ms).set(&AttemptTarget::is_slow, true),
       AttemptFault::PacketLost},
      {"congestion", stalled().at(1s).set(&Observations::is_congested, true),
       AttemptFault::Unreachable},
      {"long queue", stalled().at(4s).set(&AttemptTarget::queue_time, 1s),
       AttemptFault::PacketLost},
      {"read datagram",
       make_read().set(&AttemptTarget::medium, Medium::Datagram).send(0, 0s).at(25ms),
       AttemptFault::PacketLost},
      {"put datagram", make_datagram_put().send(0, 0s).at(499ms), AttemptFault::Silent},
      {"lost datagrams", make_datagram_put().send(0, 0s).at(500ms), AttemptFault::Unreachable},
  };
  for (const auto& [name, input, expected] : rows) {
    EXPECT_EQ(diagnose_link(input.history, input.observations, input.observations.targets[0]),
              expected)
        << name;
  }
}

TEST(AttemptPolicy, PermitUse) {
  const auto sent = [] { return make_put().send(0, 0s); };
  const auto overtaken = [&] {
    return sent().set(&Observations::answered_send_time, kStartTime + 1ms);
  };
  const std::vector<PolicyRow<PermitUse>> rows = {
      {"not overdue", overtaken().at(99ms), PermitUse::Keep},
      {"overtaken", overtaken().at(100ms), PermitUse::Release},
      {"transfer", overtaken().at(9s).transfer(), PermitUse::Keep},
      {"refused", sent().fail(ErrorCode::Unavailable, 1ms).at(1ms), PermitUse::Release},
      {"nothing is answered", sent().at(499ms), PermitUse::Keep},
      {"long silence", sent().at(500ms), PermitUse::KeepAndShrinkWindow},
      {"long path", sent().at(500ms).set(&Observations::max_silence, 750ms), PermitUse::Keep},
      {"send timeout", sent().at(2s), PermitUse::Release},
      {"cut-off", sent().at(3s).set(&Observations::is_cut_off, true),
       PermitUse::KeepAndShrinkWindow},
  };
  for (const auto& [name, input, expected] : rows) {
    EXPECT_EQ(decide_permit_use(input.history, input.observations), expected) << name;
  }
}

}  // namespace
}  // namespace reckon
