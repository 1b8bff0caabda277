#include "node/load_sampler.h"

namespace reckon {
namespace {

template <typename Key>
void add_to_row(absl::flat_hash_map<Key, LoadCounters>& rows, const Key& key,
                const LoadCounters& counters) {
  if (rows.size() < LoadTable::kMaxRowCount || rows.contains(key)) rows[key] += counters;
}

}  // namespace

void LoadTable::add_request(const RequestOrigin& origin, PoolId pool,
                            const LoadCounters& counters) {
  total_ += counters;
  add_to_row(keys_, origin.key_name, counters);
  add_to_row(pools_, pool, counters);
  add_to_row(clients_, origin, counters);
}

LoadSample LoadTable::build_sample(Duration duration) const {
  LoadSample sample{duration, total_, {keys_.begin(), keys_.end()}, {pools_.begin(), pools_.end()}};
  std::vector<const decltype(clients_)::value_type*> rows;
  rows.reserve(clients_.size());
  for (const auto& row : clients_) rows.push_back(&row);

  std::span remaining_rows(rows);
  for (const auto get_amount : {&LoadCounters::get_request_count, &LoadCounters::get_total_bytes}) {
    const std::span top_rows =
        remaining_rows.first(std::min(remaining_rows.size(), kReportedClientCount));
    std::ranges::partial_sort(remaining_rows, top_rows.end(), std::greater(),
                              [&](const auto* row) { return (row->second.*get_amount)(); });
    for (const auto* const row : top_rows) {
      const auto& [origin, counters] = *row;
      sample.clients.push_back(
          {origin.key_name, origin.format_address(), origin.is_proxy, counters});
    }
    remaining_rows = remaining_rows.subspan(top_rows.size());
  }
  return sample;
}

LoadSampler::LoadSampler(Scheduler& scheduler, Messenger& messenger) : scheduler_(scheduler) {
  messenger.register_handler<SampleLoadRequest>({Role::Admin},
                                                std::bind_front(&LoadSampler::start_sample, this));
  messenger.add_disconnect_listener([this](ConnectionId connection) {
    samples_.remove_if([&](const Sample& sample) { return sample.connection == connection; });
  });
}

void LoadSampler::start_sample(SampleLoadRequest request, const Responder<LoadSample>& responder) {
  if (request.duration <= 0s || request.duration > SampleLoadRequest::kMaxDuration) {
    return responder.send_result(make_error(ErrorCode::InvalidArgument,
                                            "a sample's duration must be above 0 and at most {} s",
                                            SampleLoadRequest::kMaxDuration / 1s));
  }
  if (samples_.size() >= kMaxSampleCount) {
    return responder.send_result(make_error(
        ErrorCode::Overloaded, "{} other samples of the load are in progress", kMaxSampleCount));
  }
  const auto sample = samples_.emplace(samples_.end(), scheduler_, responder.get_connection());
  sample->timer.start(
      request.duration, [this, sample, responder, start_time = scheduler_.get_time()] {
        responder.send_reply(sample->table.build_sample(scheduler_.get_time() - start_time));
        samples_.erase(sample);
      });
}

}  // namespace reckon
