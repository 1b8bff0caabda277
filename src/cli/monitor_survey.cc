#include "cli/monitor_survey.h"

namespace reckon {

Result<MonitorSurvey> survey_monitors(AdminConnection& admin) {
  const std::vector<Address>& configured_addresses = admin.get_monitor_addresses();
  const auto replies = admin.call_monitors(configured_addresses, GetMonitorStatusRequest{});
  const auto& newest = *std::ranges::max_element(replies, {}, [](const auto& reply) {
    return reply ? std::optional(reply->applied_index) : std::nullopt;
  });
  if (has_error_code(newest, ErrorCode::AccessDenied)) return forward_error(newest);
  if (!newest) {
    return make_error(newest.error().code, "no monitor answered ({}): {}",
                      fmt::join(configured_addresses, ", "), newest.error().message);
  }

  MonitorSurvey survey;
  for (const MonitorInfo& monitor : newest->members) {
    // The configuration file may predate the replacement of a monitor.
    const auto configured = std::ranges::find(configured_addresses, monitor.address);
    MonitorSurvey::Entry& entry = survey.entries.emplace_back(
        monitor, configured == configured_addresses.end()
                     ? admin.call_monitors({monitor.address}, GetMonitorStatusRequest{}).front()
                     : replies[configured - configured_addresses.begin()]);
    if (entry.status && entry.status->id != monitor.id) {
      entry.status = make_error(ErrorCode::ConnectFailed, "{} reaches monitor {}", monitor.address,
                                entry.status->id);
    }
    if (!entry.status || entry.status->map.encoded.empty()) continue;
    const Result<MapPointer> map = decode_full_map(entry.status->map);
    RECKON_RETURN_IF_ERROR(map);
    entry.epoch = (*map)->get_epoch();
    if (!survey.map || survey.map->get_epoch() < entry.epoch) survey.map = *map;
  }
  return survey;
}

}  // namespace reckon
