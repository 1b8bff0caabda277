#include "paxos/cold_start.h"

#include <fmt/format.h>

#include <set>

#include "common/event_counter.h"
#include "protocol/rebuild.h"

namespace reckon::paxos {
namespace {

constexpr size_t kMaxReportCount = 100'000;
constexpr size_t kMaxListedIdCount = 20;

template <typename Id>
std::string format_ids(const std::vector<Id>& ids) {
  const auto listed_ids = std::span(ids).first(std::min(ids.size(), kMaxListedIdCount));
  return fmt::format("[{}{}]", fmt::join(listed_ids, ", "),
                     listed_ids.size() < ids.size() ? ", ..." : "");
}

// A log from before a rebuild counts as no state.
bool has_state(const StateReply& reply, std::span<const StateReply> replies) {
  return reply.last_position.index > 0 && std::ranges::none_of(replies, [&](auto& each) {
           return follows_rebuild(each.vote.promised_ballot, reply.last_position.ballot);
         });
}

// A rebuild writes one directory, so no other has state until the first entry after it commits.
bool is_newly_rebuilt(const StateReply& reply) {
  return get_rebuild_number(reply.last_position.ballot) > 0 && reply.commit_index == kFirstIndex;
}

}  // namespace

Result<ColdStartPlan> plan_cold_start(const Members& members, std::span<const StateReply> replies) {
  size_t state_count = 0;
  // Neither list includes a monitor that is declared lost.
  std::vector<MonitorId> absent_ids;
  std::vector<MonitorId> empty_ids;
  for (const auto& [id, address] : members) {
    const auto reply = std::ranges::find(replies, id, [](auto& each) { return each.vote.id; });
    const bool is_lost =
        std::ranges::any_of(replies, [&](auto& each) { return each.lost_members.contains(id); });
    if (reply != replies.end() && has_state(*reply, replies)) {
      ++state_count;
    } else if (!is_lost) {
      (reply == replies.end() ? absent_ids : empty_ids).push_back(id);
    }
  }

  const size_t majority_size = members.size() / 2 + 1;
  if (replies.size() < majority_size) {
    return make_error(ErrorCode::Unavailable,
                      "waiting for monitors {}: {} of {} are reachable and {} are needed; start a "
                      "destroyed monitor with an empty directory",
                      format_ids(absent_ids), replies.size(), members.size(), majority_size);
  }
  if (state_count == 0) {
    return make_error(ErrorCode::Unavailable,
                      "waiting for a monitor with state: every reachable monitor's directory is "
                      "empty; a new cluster is created by `reckon cluster init`");
  }
  const bool has_enough_state =
      state_count >= majority_size || std::ranges::any_of(replies, is_newly_rebuilt);
  if (!has_enough_state && !(absent_ids.empty() && empty_ids.empty())) {
    return make_error(ErrorCode::Unavailable,
                      "waiting for {} monitors with state: monitors {} are unreachable and {} are "
                      "empty; run `reckon monitor lost` for each whose state is gone for good",
                      majority_size, format_ids(absent_ids), format_ids(empty_ids));
  }
  const bool is_complete = has_enough_state && replies.size() == members.size();
  const bool is_waived =
      absent_ids.empty() && std::ranges::any_of(replies, &StateReply::waives_witnesses);
  return ColdStartPlan{state_count < members.size(), !is_complete && !is_waived, is_complete};
}

Result<void> check_common_history(const StateReply& source, std::span<const StateReply> replies) {
  const CommitHistory history{source.lineages};
  for (const StateReply& reply : replies) {
    if (history.accounts_for_commit(reply.commit_position, reply.lineages)) continue;
    return make_error(
        ErrorCode::Unavailable,
        "waiting for the operator: monitor {} has commit {}, which monitor {} lacks although its "
        "ballot is higher, so one of them has run on an outdated copy; start that one on an empty "
        "directory",
        reply.vote.id, reply.commit_index, source.vote.id);
  }
  return {};
}

uint64_t choose_generation(MonitorId id, uint64_t highest_generation) {
  uint64_t generation = highest_generation + 1;
  while ((generation - 1) % kMaxMemberCount != id.value) ++generation;
  return generation;
}

void WitnessRegistry::register_handler() {
  context_.messenger.register_handler<WitnessReport>(
      {Role::Node}, [this](const WitnessReport& report, Responder<WitnessReply> responder) {
        if (reports_.size() < kMaxReportCount) {
          reports_[report.node_id] = {report, context_.scheduler.get_time()};
        }
        responder.send_reply({min_generation_});
      });
}

void WitnessRegistry::discard_expired_reports() {
  const MonotonicTime oldest_time =
      context_.scheduler.get_time() - context_.options.witness_report_lifetime;
  std::erase_if(reports_, [&](const auto& item) { return item.second.time < oldest_time; });
}

uint64_t WitnessRegistry::get_highest_generation() const {
  uint64_t generation = 0;
  for (const auto& [id, received] : reports_) {
    generation = std::max(generation, received.report.state.min_generation);
  }
  return generation;
}

Result<void> WitnessRegistry::check_no_later_commit(const PaxosPosition& last_position) const {
  return check_commits([&](const CommitStamp& stamp) { return stamp <= last_position; },
                       last_position.index);
}

Result<void> WitnessRegistry::check_commits_accounted_for() const {
  const CommitHistory history = context_.applier.build_history();
  return check_commits([&](const CommitStamp& stamp) { return history.accounts_for_commit(stamp); },
                       context_.get_log().get_last_index());
}

Result<void> WitnessRegistry::check_commits(absl::FunctionRef<bool(const CommitStamp&)> is_known,
                                            uint64_t last_index) const {
  for (const auto& [id, received] : reports_) {
    const CommitStamp& stamp = received.report.state.highest_commit;
    if (is_known(stamp)) continue;
    RECKON_COUNT_EVENT("paxos_witness_has_later_commit");
    return make_error(ErrorCode::Unavailable,
                      "waiting for a monitor with current state: storage node {} has seen commit "
                      "{}, which the reachable monitors lack (their log ends at {}); if no such "
                      "monitor exists, run `reckon monitor recover`",
                      id, stamp.index, last_index);
  }
  return {};
}

Result<void> WitnessRegistry::check_enough_reports(std::optional<uint64_t> min_generation) const {
  for (const WitnessSet& witnesses : context_.applier.list_witness_sets()) {
    RECKON_RETURN_IF_ERROR(check_witness_set(witnesses, min_generation));
  }
  return {};
}

Result<void> WitnessRegistry::check_witness_set(const WitnessSet& witnesses,
                                                std::optional<uint64_t> min_generation) const {
  std::vector<NodeId> absent_ids;
  std::set<uint64_t> absent_up_hosts;
  for (const Witness& witness : witnesses.nodes) {
    const auto received = reports_.find(witness.node_id);
    if (received == reports_.end() || received->second.report.store_id != witness.store_id ||
        (min_generation && received->second.report.state.min_generation != min_generation)) {
      absent_ids.push_back(witness.node_id);
      if (witness.is_up) absent_up_hosts.insert(witness.host_key);
    }
  }
  const size_t absent_up_count = absent_up_hosts.size();
  // With a majority, any two cold starts share a witness, which orders their generations.
  const bool has_majority = 2 * absent_ids.size() < witnesses.nodes.size();
  if (has_majority && absent_up_count <= witnesses.max_absent_count) return {};
  return make_error(ErrorCode::Unavailable,
                    "waiting for every monitor, or for storage nodes {} ({} of {} have not "
                    "reported) to witness that the reachable monitors are current; if neither can "
                    "return, run `reckon "
                    "monitor lost --accept-data-loss` for each monitor that is gone for good",
                    format_ids(absent_ids), absent_ids.size(), witnesses.nodes.size());
}

}  // namespace reckon::paxos
