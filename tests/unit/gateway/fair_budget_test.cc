#include "gateway/fair_budget.h"

#include <gtest/gtest.h>

#include <list>

namespace reckon::gateway {
namespace {

class FairBudgetTest : public testing::Test {
 protected:
  // Reserves single units until one is refused, and returns their count.
  size_t exhaust_share(std::string_view user_name, std::string_view client_name = "") {
    const Account account = Account::create(user_name, client_name);
    size_t count = 0;
    while (reservations.emplace_back(budget, account).grow_to(1)) ++count;
    return count;
  }

  FairBudget budget{"limit", 64};
  std::list<Reservation> reservations;
};

TEST_F(FairBudgetTest, EachUserLeavesAQuarterOfWhatItFinds) {
  EXPECT_EQ(exhaust_share("first"), 48);
  EXPECT_EQ(exhaust_share("second"), 12);
  EXPECT_EQ(exhaust_share("first"), 0);
  reservations.clear();
  EXPECT_EQ(budget.get_used_amount(), 0);
  EXPECT_EQ(exhaust_share("second"), 48);
}

TEST_F(FairBudgetTest, ClientsDivideTheShareOfTheirUser) {
  EXPECT_EQ(exhaust_share("", "a"), 36);
  EXPECT_EQ(exhaust_share("", "b"), 9);
  for (int index = 0; index < 100; ++index) exhaust_share("", std::to_string(index));
  EXPECT_EQ(budget.get_used_amount(), 48);
}

TEST_F(FairBudgetTest, OnlyReservationOfAUserMayTakeAllThatIsFree) {
  Reservation reservation(budget, Account::create("user", "client"));
  EXPECT_TRUE(reservation.grow_to(60));
  EXPECT_TRUE(reservation.grow_to(64));
  EXPECT_FALSE(reservation.grow_to(65));
  EXPECT_EQ(budget.get_used_amount(), 64);
}

}  // namespace
}  // namespace reckon::gateway
