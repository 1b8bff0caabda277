#include "cli/access_propagation.h"

#include "cli/map_format.h"

namespace reckon {
namespace {

Json make_process_json(const ProcessSet& processes) {
  return {{"nodes", make_id_array(processes.nodes)},
          {"monitors", make_id_array(processes.monitors)},
          {"gateways", processes.gateways}};
}

void print_inactive_processes(const PropagationReport& report) {
  ProcessSet processes = report.inactive;
  for (const NodeId id : report.lost_nodes) processes.nodes.erase(id);
  if (!processes.is_empty()) {
    fmt::print("not confirmed by {}; each serves no request until it has the change\n",
               escape_control_characters(format_processes(processes)));
  }
  if (!report.lost_nodes.empty()) {
    fmt::print(
        "not confirmed by {}, declared lost; if one still runs, it grants the previous access\n",
        format_node_ids(report.lost_nodes));
  }
}

// With --json, prints the fields of `json` too.
Result<void> print_report(const AdminArguments& arguments, const Result<PropagationReport>& report,
                          Json json) {
  if (!report) {
    return make_error(ErrorCode::OutcomeUnknown,
                      "cannot find out which processes have the current keys and buckets; run "
                      "`reckon access check`: {}",
                      report.error().message);
  }
  if (!report->is_complete && report->unconfirmed.is_empty()) {
    if (arguments.prints_json) print_json(json);
    return make_error(
        ErrorCode::OutcomeUnknown,
        "the monitor leader runs a release before 0.4, which cannot tell which processes have "
        "the current keys and buckets; upgrade it, and run `reckon access check`");
  }
  if (arguments.prints_json) {
    json["unconfirmed"] = make_process_json(report->unconfirmed);
    json["inactive"] = make_process_json(report->inactive);
    json["lost_nodes"] = make_id_array(report->lost_nodes);
    print_json(json);
  } else {
    print_inactive_processes(*report);
  }
  if (report->unconfirmed.is_empty()) return {};
  std::fflush(stdout);
  return make_error(
      ErrorCode::OutcomeUnknown,
      "not confirmed by {}; each may still grant the previous access, so reconnect or restart it, "
      "and run `reckon access check`; for one that you have stopped for good, use `reckon node "
      "lost`, `reckon monitor remove` or `reckon access forget`",
      format_processes(report->unconfirmed));
}

}  // namespace

Result<void> print_access_change(AdminConnection& admin, const AdminArguments& arguments,
                                 const Result<Epoch>& epoch, std::string_view message) {
  RECKON_RETURN_IF_ERROR(epoch);
  if (!arguments.prints_json) RECKON_RETURN_IF_ERROR(print_change(arguments, epoch, message));
  return print_report(arguments, admin.wait_for_propagation(), {{"epoch", epoch->value}});
}

Result<void> print_access_propagation(AdminConnection& admin, const AdminArguments& arguments) {
  const Result<PropagationReport> report = admin.wait_for_propagation();
  RECKON_RETURN_IF_ERROR(report);
  RECKON_RETURN_IF_ERROR(print_report(arguments, report, Json::object()));
  if (!arguments.prints_json) {
    fmt::print("every process that serves requests has the current keys and buckets\n");
  }
  return {};
}

}  // namespace reckon
