#include "cli/access_propagation.h"

#include "cli/map_format.h"

namespace reckon {
namespace {

Json make_process_json(const ProcessSet& processes) {
  return {{"nodes", make_id_array(processes.nodes)},
          {"monitors", make_id_array(processes.monitors)},
          {"gateways", processes.gateways}};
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
  if (report->version.keys == 0) {
    fmt::print(stderr, "warning: the monitor leader runs release 0.2, which confirms nothing\n");
  } else {
    json["unconfirmed"] = make_process_json(report->unconfirmed);
    json["inactive"] = make_process_json(report->inactive);
  }
  if (arguments.prints_json) {
    print_json(json);
  } else if (!report->inactive.is_empty()) {
    fmt::print("not confirmed by {}; each serves no request until it has the change\n",
               escape_control_characters(format_processes(report->inactive)));
  }
  if (report->unconfirmed.is_empty()) return {};
  std::fflush(stdout);
  return make_error(ErrorCode::OutcomeUnknown,
                    "not confirmed by {}; each may still grant the previous access, so reconnect "
                    "or stop it, and run `reckon access check`",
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
  if (!arguments.prints_json && report->version.keys != 0) {
    fmt::print("every process that serves requests has the current keys and buckets\n");
  }
  return {};
}

}  // namespace reckon
