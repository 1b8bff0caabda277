#include <unistd.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/admin_command.h"
#include "cli/command_groups.h"
#include "cli/output.h"
#include "protocol/load_messages.h"

namespace reckon {
namespace {

struct TopArguments : AdminArguments {
  Duration interval = 2s;
  uint32_t limit = 10;
  std::string sort_order = "requests";
  bool is_watching = false;
};

// The load of a key, client, pool or node, summed over the samples of several nodes.
struct LoadRates {
  LoadCounters counters;
  double reads_per_s = 0;
  double writes_per_s = 0;
  double read_bytes_per_s = 0;
  double written_bytes_per_s = 0;
  double errors_per_s = 0;

  void add_counters(const LoadCounters& added, Duration duration) {
    const double duration_s = std::max<Duration>(duration, 1ms) / 1.0s;
    counters += added;
    reads_per_s += added.read_count / duration_s;
    writes_per_s += added.write_count / duration_s;
    read_bytes_per_s += added.read_bytes / duration_s;
    written_bytes_per_s += added.written_bytes / duration_s;
    errors_per_s += added.error_count / duration_s;
  }

  double get_mean_latency_ms() const {
    return counters.total_latency_ns / 1e6 / std::max<uint64_t>(counters.get_request_count(), 1);
  }
  double get_max_latency_ms() const { return counters.max_latency_ns / 1e6; }

  double get_sort_value(const std::string& sort_order) const {
    if (sort_order == "bytes") return read_bytes_per_s + written_bytes_per_s;
    if (sort_order == "errors") return errors_per_s;
    return sort_order == "latency" ? get_mean_latency_ms() : reads_per_s + writes_per_s;
  }
};

struct LoadRow {
  // The JSON fields that identify the row.
  Json identity;
  LoadRates rates;
};

// By the text that identifies the row in a table.
using LoadRows = std::map<std::string, LoadRow>;

struct LoadReport {
  LoadRates total;
  LoadRows keys;
  LoadRows clients;
  LoadRows pools;
  LoadRows nodes;
  // By the reason why they have no sample.
  std::map<std::string, std::set<NodeId>> missing_nodes;
};

struct LoadSection {
  const char* json_name;
  const char* title;
  LoadRows LoadReport::* rows;
};

constexpr LoadSection kLoadSections[] = {{"keys", "KEY", &LoadReport::keys},
                                         {"clients", "CLIENT", &LoadReport::clients},
                                         {"pools", "POOL", &LoadReport::pools},
                                         {"nodes", "NODE", &LoadReport::nodes}};

void add_load_sample(LoadReport& report, const ClusterMap& map, const NodeInfo& node,
                     const LoadSample& sample) {
  const auto add_row = [&](LoadRow& row, Json identity, const LoadCounters& counters) {
    row.identity = std::move(identity);
    row.rates.add_counters(counters, sample.duration);
  };
  report.total.add_counters(sample.total, sample.duration);
  add_row(report.nodes[fmt::format("{} on {}", node.id, node.host)],
          {{"id", node.id.value}, {"host", node.host}, {"rack", node.rack}}, sample.total);
  for (const auto& [name, counters] : sample.keys) {
    add_row(report.keys[name], {{"name", name}}, counters);
  }
  for (const auto& [id, counters] : sample.pools) {
    const PoolInfo* const pool = map.find_pool(id);
    const std::string name = pool != nullptr ? pool->name : fmt::format("(id {})", id);
    add_row(report.pools[name], {{"name", name}}, counters);
  }
  for (const auto& [key_name, address, is_proxy, counters] : sample.clients) {
    add_row(report.clients[fmt::format("{} {} {}", key_name, is_proxy ? "via" : "at",
                                       address.empty() ? "unknown" : address)],
            {{"key", key_name},
             {"address", address.empty() ? Json() : Json(address)},
             {"is_proxy", is_proxy}},
            counters);
  }
}

// The result names no node, so that the nodes with one cause share a warning.
std::string describe_missing_sample(const Result<LoadSample>& sample) {
  return is_unanswered(sample) ? "no reply" : sample.error().message;
}

Result<LoadReport> measure_load(AdminConnection& admin, Duration interval) {
  const Result<MapPointer> map = admin.read_map();
  RECKON_RETURN_IF_ERROR(map);
  const auto samples = admin.call_up_nodes(**map, SampleLoadRequest{interval}, interval);
  LoadReport report;
  for (const NodeInfo& node : (*map)->get_nodes()) {
    const auto sample = samples.find(node.id);
    if (sample == samples.end()) {
      report.missing_nodes["down"].insert(node.id);
    } else if (sample->second) {
      add_load_sample(report, **map, node, *sample->second);
    } else {
      report.missing_nodes[describe_missing_sample(sample->second)].insert(node.id);
    }
  }
  if (!report.nodes.empty()) return report;
  return make_error(
      ErrorCode::Unavailable, "no storage node has reported its load: {}",
      samples.empty() ? "none is up" : describe_missing_sample(samples.begin()->second));
}

auto select_top_rows(const LoadRows& rows, const TopArguments& arguments) {
  std::vector<const LoadRows::value_type*> top_rows;
  for (const auto& row : rows) top_rows.push_back(&row);
  std::ranges::sort(top_rows, {}, [&](const auto* row) {
    return std::pair(-row->second.rates.get_sort_value(arguments.sort_order),
                     std::string_view(row->first));
  });
  if (arguments.limit > 0 && top_rows.size() > arguments.limit) top_rows.resize(arguments.limit);
  return top_rows;
}

Json make_rates_json(const LoadRates& rates) {
  return {{"request_count", rates.counters.get_request_count()},
          {"reads_per_s", rates.reads_per_s},
          {"writes_per_s", rates.writes_per_s},
          {"read_bytes_per_s", rates.read_bytes_per_s},
          {"written_bytes_per_s", rates.written_bytes_per_s},
          {"errors_per_s", rates.errors_per_s},
          {"mean_latency_ms", rates.get_mean_latency_ms()},
          {"max_latency_ms", rates.get_max_latency_ms()}};
}

Json make_load_json(const LoadReport& report, const TopArguments& arguments) {
  Json json{{"interval_s", arguments.interval / 1.0s}, {"total", make_rates_json(report.total)}};
  for (const LoadSection& section : kLoadSections) {
    Json& array = json[section.json_name] = Json::array();
    for (const auto* const row : select_top_rows(report.*section.rows, arguments)) {
      array.emplace_back(row->second.identity).update(make_rates_json(row->second.rates));
    }
  }
  Json& missing_nodes = json["missing_nodes"] = Json::array();
  for (const auto& [reason, ids] : report.missing_nodes) {
    for (const NodeId id : ids) missing_nodes.push_back({{"id", id.value}, {"reason", reason}});
  }
  return json;
}

TableRow make_rates_row(const std::string& label, const LoadRates& rates) {
  return {label,
          fmt::format("{:.1f}", rates.reads_per_s),
          fmt::format("{:.1f}", rates.writes_per_s),
          format_approximate_size(std::llround(rates.read_bytes_per_s)),
          format_approximate_size(std::llround(rates.written_bytes_per_s)),
          fmt::format("{:.1f}", rates.errors_per_s),
          fmt::format("{:.2f}", rates.get_mean_latency_ms()),
          fmt::format("{:.2f}", rates.get_max_latency_ms())};
}

void print_load_report(const LoadReport& report, const TopArguments& arguments) {
  const auto make_header = [](const char* title) {
    return TableRow{title,       "READS/S",  "WRITES/S", "READ/S",
                    "WRITTEN/S", "ERRORS/S", "MEAN MS",  "MAX MS"};
  };
  std::vector<TableRow> table{make_header(""), make_rates_row("total", report.total)};
  for (const LoadSection& section : kLoadSections) {
    const LoadRows& rows = report.*section.rows;
    if (rows.empty()) continue;
    table.insert(table.end(), {TableRow(), make_header(section.title)});
    const auto top_rows = select_top_rows(rows, arguments);
    for (const auto* const row : top_rows) {
      table.push_back(make_rates_row(row->first, row->second.rates));
    }
    if (top_rows.size() < rows.size()) {
      table.push_back({fmt::format("({} more)", rows.size() - top_rows.size())});
    }
  }
  if (arguments.is_watching && isatty(STDOUT_FILENO) != 0) fmt::print("\x1b[H\x1b[2J");
  print_table(table);
  for (const auto& [reason, ids] : report.missing_nodes) {
    fmt::print("\nwarning: the load of {} is missing: {}\n", format_node_ids(ids),
               escape_control_characters(reason));
  }
}

Result<void> run_top(AdminConnection& admin, const TopArguments& arguments) {
  if (arguments.interval < 100ms || arguments.interval > SampleLoadRequest::kMaxDuration) {
    return make_error(ErrorCode::InvalidArgument, "--interval must be from 100ms to {}",
                      format_duration(SampleLoadRequest::kMaxDuration));
  }
  while (true) {
    const Result<LoadReport> report = measure_load(admin, arguments.interval);
    if (!report) {
      if (!arguments.is_watching || has_error_code(report, ErrorCode::AccessDenied)) {
        return forward_error(report);
      }
      fmt::print(stderr, "error: {}\n", report.error().message);
      std::this_thread::sleep_for(arguments.interval);
    } else if (arguments.prints_json) {
      print_json(make_load_json(*report, arguments));
    } else {
      print_load_report(*report, arguments);
    }
    if (!arguments.is_watching) return {};
    if (std::fflush(stdout) != 0) {
      return make_error(ErrorCode::IoError, "cannot write to standard output");
    }
  }
}

}  // namespace

void add_top_commands(Command root) {
  const Command top =
      root.add_subcommand("top", "Show the current load by access key, client, pool and node",
                          "reckon top --watch\nreckon top --sort bytes --limit 0 --json");
  TopArguments& arguments = set_admin_action(top, run_top);
  top.add_duration_option("--interval", arguments.interval, "How long the nodes count requests");
  top.add_option("--sort", arguments.sort_order, "The order of the rows")
      .set_choices({"requests", "bytes", "errors", "latency"});
  top.add_option("--limit", arguments.limit, "The most rows of each table, or 0 for all");
  top.add_flag("--watch", arguments.is_watching, "Repeat until interrupted");
}

}  // namespace reckon
