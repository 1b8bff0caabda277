// Listings of a read-only pg in which the last write of one key is undecided.

#include <fmt/ranges.h>

#include "client/key_lister.h"
#include "simulation/scenarios/scenario.h"

namespace reckon::simulation {
namespace {

class UndecidedKey : public Scenario {
 protected:
  void interrupt_mutation(const Mutation& mutation) {
    change_nodes(NodeAction::Drain, {d, e, f});
    for (const char* key : {"archive/1", "archive/2", "archive/3", "live/2", "other"}) {
      put_value(a, key, "value");
    }
    FrameHold& appends = holds.hold_messages<AppendRequest>({.destination = &c});
    std::ignore = start_mutation(a, mutation);
    cluster.run_for(100ms);
    c.crash();
    appends.stop_holding();
    wait_for_activation({a, b});
  }

  // Returns the keys and then the common prefixes, or the name of an error.
  std::string list_names(ListOptions options) {
    const Result<ListPage> page = cluster.wait_for(
        list_objects(client.get_core().get_router(), "default", std::move(options)));
    if (!page) return std::string(get_error_name(page.error().code));
    std::vector<std::string> names;
    for (const ListedObject& object : page->objects) names.push_back(object.key);
    std::ranges::copy(page->common_prefixes, std::back_inserter(names));
    return fmt::to_string(fmt::join(names, " "));
  }

  SimulatedClient& client = cluster.add_client();
};

TEST_F(UndecidedKey, BlocksOnlyThePagesThatItCouldChange) {
  interrupt_mutation(make_put("live/1", "value"));
  EXPECT_EQ(list_names({.prefix = "archive/"}), "archive/1 archive/2 archive/3");
  EXPECT_EQ(list_names({.limit = 2}), "archive/1 archive/2");
  EXPECT_EQ(list_names({.start_after = "live/1"}), "live/2 other");
  EXPECT_EQ(list_names({.delimiter = "/"}), "other archive/ live/");
  EXPECT_EQ(list_names({.prefix = "live/"}), "unavailable");
  EXPECT_EQ(list_names({}), "unavailable");
}

TEST_F(UndecidedKey, BlocksACommonPrefixOfWhichItIsTheOnlyKey) {
  interrupt_mutation(make_delete("live/2"));
  EXPECT_EQ(list_names({.delimiter = "/"}), "unavailable");
}

TEST_F(UndecidedKey, FailedConditionBlocksNothing) {
  interrupt_mutation(make_put_if_absent("live/2", "new"));
  EXPECT_EQ(read_value(a, "live/2"), "value");
  EXPECT_EQ(list_names({.prefix = "live/"}), "live/2");
}

}  // namespace
}  // namespace reckon::simulation
