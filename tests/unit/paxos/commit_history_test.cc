#include "paxos/commit_history.h"

#include <gtest/gtest.h>

namespace reckon::paxos {
namespace {

Ballot make_lineage_ballot(uint64_t generation, uint64_t lineage) {
  return {generation, lineage << kLineageShift};
}

TEST(PaxosCommitHistory, OnlyAnIncompleteColdStartAccountsForALoss) {
  const Ballot first = make_lineage_ballot(1, 7);
  CommitHistory history{{Lineage{{Ballot{}, kFirstIndex}}}};
  history.record_entry(2, {first, LeaderStart{}});
  history.record_entry(3, {make_lineage_ballot(6, 3),
                           LeaderStart{.may_have_lost_commits = true, .is_complete = true}});
  EXPECT_TRUE(history.accounts_for_commit({first, 2}));
  EXPECT_FALSE(history.accounts_for_commit({first, 3}));
  EXPECT_FALSE(history.accounts_for_commit({make_lineage_ballot(1, 5), 2}));

  history.record_entry(4, {make_lineage_ballot(11, 9), LeaderStart{.may_have_lost_commits = true}});
  EXPECT_TRUE(history.accounts_for_commit({make_lineage_ballot(6, 3), 4}));
  EXPECT_FALSE(history.accounts_for_commit({first, 3}));
  EXPECT_FALSE(history.accounts_for_commit({make_lineage_ballot(12, 1), 3}));
}

TEST(PaxosCommitHistory, ColdStartAccountsForALostLineageButNotForAnEarlierFork) {
  const Lineage shared{{make_lineage_ballot(1, 7), 10}};
  const PaxosPosition commit{make_lineage_ballot(7, 1), 12};
  const std::vector<Lineage> ancestors{shared, {commit}};
  for (const bool has_forked : {false, true}) {
    CommitHistory history{{shared}};
    history.record_entry(11, {make_lineage_ballot(6, 2), LeaderStart{}});
    if (has_forked) history.record_entry(12, {make_lineage_ballot(6, 2), Bytes()});
    history.record_entry(12 + has_forked,
                         {make_lineage_ballot(11, 3), LeaderStart{.may_have_lost_commits = true}});
    EXPECT_EQ(history.accounts_for_commit(commit, ancestors), !has_forked);
  }
}

TEST(PaxosCommitHistory, ColdStartAccountsForNoLineageThatDroppedACommit) {
  const Ballot shared = make_lineage_ballot(1, 7);
  CommitHistory history{{Lineage{{shared, 40}}}};
  history.record_entry(41, {make_lineage_ballot(11, 3),
                            LeaderStart{.may_have_lost_commits = true, .commit_index = 38}});
  const PaxosPosition commit{make_lineage_ballot(6, 1), 50};
  EXPECT_FALSE(history.accounts_for_commit(commit, std::vector<Lineage>{{{shared, 37}}, {commit}}));
  EXPECT_TRUE(history.accounts_for_commit(commit, std::vector<Lineage>{{{shared, 38}}, {commit}}));
  EXPECT_TRUE(history.accounts_for_commit(
      commit, std::vector<Lineage>{{{shared, 37}}, {commit, /*follows_loss=*/true}}));
}

// A snapshot of release 0.3 has only its own position.
TEST(PaxosCommitHistory, AcceptsEveryLineageBeforeItsFirst) {
  const CommitHistory history{{Lineage{{make_lineage_ballot(6, 9), 50}}}};
  EXPECT_TRUE(history.accounts_for_commit({make_lineage_ballot(1, 20), 10}));
  EXPECT_TRUE(history.accounts_for_commit({make_lineage_ballot(6, 8), 40}));
  EXPECT_FALSE(history.accounts_for_commit({make_lineage_ballot(6, 9), 51}));
}

}  // namespace
}  // namespace reckon::paxos
