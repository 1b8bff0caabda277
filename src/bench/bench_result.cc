#include "bench/bench_result.h"

#include "common/codec.h"

namespace reckon::bench {
namespace {

constexpr std::string_view kFileHeader = "reckon bench result, version 2\n";

template <typename Combine>
BenchCounters& combine_counters(BenchCounters& left, const BenchCounters& right, Combine combine) {
  boost::pfr::for_each_field(left, [&](uint64_t& field, auto index) {
    field = combine(field, boost::pfr::get<index>(right));
  });
  return left;
}

}  // namespace

void IntervalResult::merge_from(const IntervalResult& other) {
  read_latencies.merge_from(other.read_latencies);
  write_latencies.merge_from(other.write_latencies);
  error_count += other.error_count;
  completed_count += other.completed_count;
  transferred_bytes += other.transferred_bytes;
  max_epoch = std::max(max_epoch, other.max_epoch);
}

BenchCounters& BenchCounters::operator+=(const BenchCounters& other) {
  return combine_counters(*this, other, std::plus());
}

BenchCounters& BenchCounters::operator-=(const BenchCounters& other) {
  return combine_counters(*this, other, std::minus());
}

IntervalResult& BenchResult::get_second(size_t index) {
  if (index >= series.size()) series.resize(index + 1);
  return series[index];
}

void BenchResult::merge_from(const BenchResult& other) {
  // `duration` and `series` must shift by the same amount.
  const auto offset = std::chrono::round<std::chrono::seconds>(other.start_time - start_time);
  duration = std::max<Duration>(duration, offset + other.duration);
  startup_duration = std::max(startup_duration, other.startup_duration);
  if (offset == 0s) first_epoch = std::max(first_epoch, other.first_epoch);
  last_epoch = std::max(last_epoch, other.last_epoch);
  counters += other.counters;
  for (const auto& [name, count] : other.error_counts) error_counts[name] += count;
  size_t index = offset / 1s;
  for (const IntervalResult& second : other.series) get_second(index++).merge_from(second);
}

Result<BenchResult> merge_results(std::vector<BenchResult> results) {
  std::ranges::sort(results, {}, &BenchResult::start_time);
  BenchResult total{.start_time = results.front().start_time};
  for (const BenchResult& result : results) {
    if (const Duration gap = result.start_time - total.start_time - total.duration; gap > 0s) {
      return make_error(
          ErrorCode::InvalidArgument,
          "one run started {:.1f} s after the others ended; give them the same --start-time",
          gap / 1.0s);
    }
    total.merge_from(result);
  }
  return total;
}

std::string encode_result(const BenchResult& result) {
  return fmt::format("{}{}", kFileHeader, encode(result).view());
}

Result<BenchResult> decode_result(std::string_view encoded) {
  if (!encoded.starts_with(kFileHeader)) {
    return make_error(ErrorCode::InvalidArgument,
                      "it was not written by this version of `reckon bench --save`");
  }
  return decode<BenchResult>(encoded.substr(kFileHeader.size()));
}

}  // namespace reckon::bench
