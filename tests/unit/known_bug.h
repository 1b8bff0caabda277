#pragma once

// Strict expected failures, for the open bugs in the README's known issues.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <string_view>

namespace reckon {

// Fails the test unless an expectation in `check` fails. The set-up stays outside `check`, so that
// its errors still fail the test.
inline void expect_known_bug(std::string_view bug_id, const auto& check) {
  testing::TestPartResultArray failures;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&failures);
    check();
  }
  EXPECT_GT(failures.size(), 0) << "known bug " << bug_id << " did not occur; remove its mark";
}

}  // namespace reckon
