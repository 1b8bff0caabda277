#include "checker/history_checker.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace checker {
namespace {

using testing::HasSubstr;

struct Line {
  std::string op;
  std::string result;
  std::string value;
  int version = 0;
  std::string extra_fields;
};

// Returns the violation in operations that ran one after another, or "" if there is none.
std::string find_violation(const std::vector<Line>& lines, const std::string& log = "",
                           std::optional<uint64_t> final_read_start_ns = {}) {
  std::stringstream history;
  for (int time = 10; const Line& line : lines) {
    history << fmt::format(R"({{"client":0,"op":"{}","key":"k","value":"{}","version":{},)"
                           R"("start_ns":{},"end_ns":{},"result":"{}"{}}})",
                           line.op, line.value, line.version, time, time + 1, line.result,
                           line.extra_fields)
            << '\n';
    time += 10;
  }
  try {
    HistoryChecker checker;
    checker.add_history("history", history);
    if (std::istringstream input(log); !log.empty()) checker.add_log("log", input);
    checker.check_keys(final_read_start_ns);
    return "";
  } catch (const Violation& violation) {
    return violation.what();
  }
}

const Line kPutA{"put", "ok", "a", 1};
const Line kPutB{"put", "ok", "b", 5};
const Line kGetA{"get", "ok", "a", 1};
const Line kGetAbsent{"get", "not_found"};
const Line kUnknownDelete{"delete", "unknown"};

TEST(HistoryChecker, FindsStaleReadsLostWritesAndRevertedDeletes) {
  EXPECT_EQ(find_violation({kGetAbsent, kPutA, kGetA, kPutB}), "");
  EXPECT_THAT(find_violation({kPutA, kPutB, kGetA}), HasSubstr("line 3 after version 5"));
  EXPECT_THAT(find_violation({kPutA, kGetAbsent}), HasSubstr("not linearizable"));
  EXPECT_THAT(find_violation({kPutA, {"delete", "ok", "", 2}, kGetA}), HasSubstr("line 3"));
}

TEST(HistoryChecker, FindsDecreasingAndRepeatedVersions) {
  EXPECT_THAT(find_violation({kPutB, kPutA}), HasSubstr("not linearizable"));
  EXPECT_THAT(find_violation({kPutA, {"put", "ok", "b", 1}}), HasSubstr("two writes"));
}

TEST(HistoryChecker, FindsReadsOfValuesThatWereNotWritten) {
  EXPECT_THAT(find_violation({kGetA}), HasSubstr("no put had written"));
  EXPECT_THAT(find_violation({{"put", "refused", "a"}, kGetA}), HasSubstr("no put had written"));
  EXPECT_THAT(find_violation({kPutA, {"get", "ok", "a", 1, R"(,"wrong":"content differs")"}}),
              HasSubstr("history:2: content differs"));
}

TEST(HistoryChecker, FindsWrongConditionResults) {
  EXPECT_NE(find_violation({kPutA, {"put", "ok", "c", 9, R"(,"if_absent":true)"}}), "");
  EXPECT_NE(find_violation({kPutA, kPutB, {"put", "ok", "c", 9, R"(,"if_version":1)"}}), "");
  EXPECT_NE(find_violation({kPutA, {"put", "condition_failed", "c", 0, R"(,"if_version":1)"}}), "");
}

TEST(HistoryChecker, AllowsAnUnknownWriteToApplyLateButOnlyOnce) {
  const Line unknown_put{"put", "unknown", "a"};
  const Line late_read{"stat", "ok", "a", 9};
  EXPECT_EQ(find_violation({unknown_put, kPutB, late_read}), "");
  EXPECT_THAT(find_violation({unknown_put, kGetA, kPutB, late_read}), HasSubstr("applied twice"));
  EXPECT_EQ(find_violation({kUnknownDelete, kPutA, kGetAbsent, kPutB}), "");
  EXPECT_THAT(find_violation({kUnknownDelete, kPutA, kGetAbsent, kPutB, kGetAbsent}),
              HasSubstr("line 5"));
}

TEST(HistoryChecker, CountsThousandsOfUnknownWrites) {
  constexpr int kWriteCount = 2000;
  std::vector<Line> lines(kWriteCount, kUnknownDelete);
  for (int index = 1; index <= kWriteCount + 1; ++index) {
    lines.push_back({"put", "unknown", fmt::format("unknown {}", index)});
    lines.push_back({"put", "ok", std::to_string(index), 10 * index});
    lines.push_back(kGetAbsent);
  }
  EXPECT_THAT(find_violation(lines), HasSubstr(fmt::format("line {}", lines.size())));
}

TEST(HistoryChecker, RequiresAnAnsweredFinalRead) {
  EXPECT_EQ(find_violation({kPutA, kGetA}, "", 15), "");
  EXPECT_THAT(find_violation({kPutA, kGetA}, "", 25), HasSubstr("no final read"));
  EXPECT_THAT(find_violation({kPutA, kGetA, kPutB}, "", 0), HasSubstr("no final read"));
  EXPECT_THAT(find_violation({kPutA, {"get", "refused"}}, "", 0), HasSubstr("no final read"));
}

TEST(HistoryChecker, FindsDecreasingEpochsAndConflictingHashes) {
  const Line epoch_1{"get", "refused", "", 0, R"(,"epoch":1,"map_hash":10)"};
  const Line epoch_2{"get", "refused", "", 0, R"(,"epoch":2,"map_hash":11)"};
  const std::string log_1 = "applied map epoch=1 hash=000000000000000a\n";
  const std::string log_2 = "applied map epoch=2 hash=00000000000000ff\n";
  EXPECT_EQ(find_violation({epoch_1, epoch_2}, log_1), "");
  EXPECT_THAT(find_violation({epoch_2, epoch_1}), HasSubstr("from epoch 2 to 1"));
  EXPECT_THAT(find_violation({}, log_2 + log_1), HasSubstr("log moved from epoch 2 to 1"));
  EXPECT_THAT(find_violation({epoch_2}, log_2), HasSubstr("epoch 2 has hash"));
}

TEST(HistoryChecker, RefusesMalformedInput) {
  EXPECT_THROW(find_violation({{"copy", "ok"}}), std::invalid_argument);
  EXPECT_THROW(find_violation({{"get", "ok", "\""}}), std::invalid_argument);
  EXPECT_THROW(find_violation({kPutA, kPutA}), std::invalid_argument);
  EXPECT_THROW(find_violation({}, "started\n"), std::invalid_argument);
}

}  // namespace
}  // namespace checker
