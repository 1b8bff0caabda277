#include "gateway/payload/commit_queue.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace reckon::gateway {
namespace {

class CommitQueueTest : public testing::Test {
 protected:
  void add_entry(const std::string& name, std::optional<ReadStamp> start) {
    const auto start_commit = [this, name] { active_names.insert(name); };
    if (entries_.try_emplace(name, queue_, "key", start, start_commit).first->second.is_first()) {
      start_commit();
    }
  }

  void remove_entry(const std::string& name) {
    active_names.erase(name);
    entries_.erase(name);
  }

  static ReadStamp make_stamp(uint64_t clock_id, Duration uptime) {
    return {BootId{clock_id}, MonotonicTime(uptime)};
  }

  using Names = std::set<std::string>;
  // The entries that have the turn.
  Names active_names;

 private:
  CommitQueue queue_;
  std::map<std::string, CommitQueue::Entry> entries_;
};

TEST_F(CommitQueueTest, OrdersOnlyTheStartTimesOfOneClock) {
  add_entry("old1", make_stamp(1, 1h));
  add_entry("old3", make_stamp(1, 3h));
  add_entry("old2", make_stamp(1, 2h));
  add_entry("unstamped", std::nullopt);
  add_entry("new1", make_stamp(2, 1s));
  add_entry("new2", make_stamp(2, 2s));
  EXPECT_EQ(active_names, (Names{"old1", "new1"}));
  remove_entry("old1");
  EXPECT_EQ(active_names, (Names{"old2", "new1"}));
  remove_entry("old2");
  remove_entry("new1");
  EXPECT_EQ(active_names, (Names{"old3", "new2"}));
  remove_entry("old3");
  EXPECT_EQ(active_names, (Names{"unstamped", "new2"}));
}

}  // namespace
}  // namespace reckon::gateway
