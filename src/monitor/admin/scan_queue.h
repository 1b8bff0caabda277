#pragma once

#include <deque>

#include "monitor/monitor_context.h"

namespace reckon {

// Runs the scans of all pg records that one type of admin request needs, one at a time. Equal
// requests share a scan, which begins after each of them has arrived. See journal/admin-scans.md.
template <typename Request, typename Value = typename Request::Reply>
class ScanQueue {
 public:
  // `arrival_time` is that of the oldest request that shares the scan.
  using Scan = absl::AnyInvocable<Task<Result<Value>>(const Request&, MonotonicTime arrival_time)>;

  ScanQueue(const MonitorContext& context, Scan scan) : context_(context), scan_(std::move(scan)) {}

  // Fails with Overloaded at the limits max_queued_scan_count and max_requests_per_scan.
  Task<Result<Value>> wait_for_scan(Request request) {
    const MonitorOptions& options = context_.options;
    auto entry = std::ranges::find(entries_, request, &Entry::request);
    if (entry == entries_.end() && entries_.size() < options.max_queued_scan_count) {
      entry = entries_.insert(entry, Entry{std::move(request), context_.scheduler.get_time()});
    }
    if (entry == entries_.end() || entry->callbacks.size() >= options.max_requests_per_scan) {
      RECKON_COUNT_EVENT("monitor_scan_refused");
      co_return make_error(ErrorCode::Overloaded,
                           "too many admin requests wait for the monitor leader to scan the pg "
                           "records; retry later");
    }
    const Future<Result<Value>> result;
    entry->callbacks.emplace_back(result.get_callback());
    if (tasks_.get_task_count() == 0) tasks_.spawn(run_scans());
    co_return co_await result;
  }

 private:
  struct Entry {
    Request request;
    MonotonicTime arrival_time;
    std::vector<Callback<Result<Value>>> callbacks;
  };

  Task<void> run_scans() {
    while (!entries_.empty()) {
      Entry entry = std::move(entries_.front());
      entries_.pop_front();
      const Result<Value> result = co_await scan_(entry.request, entry.arrival_time);
      for (Callback<Result<Value>>& callback : entry.callbacks) {
        callback(result);
        // A reply may contain the whole map, so hundreds in one iteration would delay heartbeats.
        co_await sleep_for(context_.scheduler, 1us);
      }
    }
  }

  const MonitorContext& context_;
  Scan scan_;
  // The scans that have not begun.
  std::deque<Entry> entries_;
  TaskScope tasks_;
};

}  // namespace reckon
