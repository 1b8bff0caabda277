#pragma once

#include <nlohmann/json.hpp>

#include "bench/bench_result.h"

namespace reckon::bench {

// The part of the timed phase that the report's field "window" covers. It is widened to whole
// seconds. An `end` of 0 is the end of the phase.
struct ReportWindow {
  Duration start{};
  Duration end{};
};

// docs/benchmarking.md lists the fields.
nlohmann::ordered_json build_report(const BenchResult& result, ReportWindow window);

}  // namespace reckon::bench
