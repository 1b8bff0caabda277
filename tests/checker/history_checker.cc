#include "checker/history_checker.h"

#include <fmt/core.h>
#include <simdjson.h>

#include <map>
#include <regex>

#include "checker/linearizability.h"

namespace checker {
namespace {

template <typename T>
T parse_name(std::string_view name, const std::map<std::string_view, T>& values) {
  const auto entry = values.find(name);
  if (entry == values.end()) throw std::invalid_argument(fmt::format("unknown name {:?}", name));
  return entry->second;
}

bool has_field(simdjson::dom::object record, std::string_view name) {
  return record[name].error() == simdjson::SUCCESS;
}

Operation parse_operation(simdjson::dom::object record, uint64_t line_number) {
  static const std::map<std::string_view, Kind> kinds = {
      {"get", Kind::Read}, {"stat", Kind::Read}, {"put", Kind::Put}, {"delete", Kind::Delete}};
  static const std::map<std::string_view, Outcome> outcomes = {
      {"ok", Outcome::Ok},
      {"not_found", Outcome::NotFound},
      {"condition_failed", Outcome::ConditionFailed},
      {"refused", Outcome::Refused},
      {"unknown", Outcome::Unknown}};
  Operation operation{.kind = parse_name(record["op"], kinds),
                      .outcome = parse_name(record["result"], outcomes),
                      .start_ns = record["start_ns"],
                      .end_ns = record["end_ns"],
                      .line_number = line_number};
  if (operation.end_ns < operation.start_ns) throw std::invalid_argument("end_ns < start_ns");
  if (has_field(record, "if_absent")) operation.if_absent = record["if_absent"];
  if (has_field(record, "if_version")) operation.if_version = uint64_t{record["if_version"]};
  const bool is_ok = operation.outcome == Outcome::Ok;
  if (is_ok) operation.version = record["version"];
  if (operation.kind == Kind::Put || (operation.kind == Kind::Read && is_ok)) {
    operation.value = std::hash<std::string_view>()(record["value"]);
  }
  return operation;
}

void check_final_read(const std::vector<Operation>& operations, uint64_t min_start_ns) {
  std::optional<uint64_t> last_write_end_ns;
  std::optional<uint64_t> last_read_start_ns;
  for (const Operation& operation : operations) {
    const bool is_ok = operation.outcome == Outcome::Ok;
    if (operation.kind != Kind::Read) {
      if (is_ok) last_write_end_ns = std::max(last_write_end_ns.value_or(0), operation.end_ns);
    } else if (is_ok || operation.outcome == Outcome::NotFound) {
      last_read_start_ns = std::max(last_read_start_ns.value_or(0), operation.start_ns);
    }
  }
  if (last_write_end_ns && last_read_start_ns <= std::max(*last_write_end_ns, min_start_ns)) {
    throw Violation("an acknowledged write has no final read");
  }
}

}  // namespace

void HistoryChecker::add_history(const std::string& name, std::istream& input) {
  simdjson::dom::parser parser;
  std::string line;
  for (uint64_t line_number = 1; std::getline(input, line); ++line_number) {
    try {
      const simdjson::dom::object record = parser.parse(line);
      if (has_field(record, "wrong")) throw Violation(record["wrong"].get_c_str().value());
      const Operation operation = parse_operation(record, line_number);
      operations_by_key_[std::string(record["key"].get_string().value())].push_back(operation);
      ++operation_count_;
      unknown_count_ += operation.outcome == Outcome::Unknown;
      if (!has_field(record, "epoch")) continue;
      epochs_.add_observation(fmt::format("client {} of {}", uint64_t{record["client"]}, name),
                              record["epoch"], record["map_hash"]);
    } catch (const Violation& violation) {
      throw Violation(fmt::format("{}:{}: {}", name, line_number, violation.what()));
    } catch (const std::exception& error) {
      throw std::invalid_argument(fmt::format("{}:{}: {}", name, line_number, error.what()));
    }
  }
}

void HistoryChecker::add_log(const std::string& name, std::istream& input) {
  static const std::regex pattern("applied map epoch=([0-9]+) hash=([0-9a-f]{16})");
  bool has_epoch = false;
  for (std::string line; std::getline(input, line);) {
    std::smatch match;
    if (!std::regex_search(line, match, pattern)) continue;
    epochs_.add_observation(name, std::stoull(match[1]), std::stoull(match[2], nullptr, 16));
    has_epoch = true;
  }
  if (!has_epoch) throw std::invalid_argument(name + " has no \"applied map\" line");
}

void HistoryChecker::check_keys(std::optional<uint64_t> final_read_start_ns) const {
  for (const auto& [key, operations] : operations_by_key_) {
    try {
      check_linearizability(operations);
      if (final_read_start_ns) check_final_read(operations, *final_read_start_ns);
    } catch (const Violation& violation) {
      throw Violation(fmt::format("key {:?}: {}", key, violation.what()));
    }
  }
}

std::string HistoryChecker::format_summary() const {
  return fmt::format("{} operations ({} with unknown outcome) on {} keys, and {} epochs",
                     operation_count_, unknown_count_, operations_by_key_.size(),
                     epochs_.get_epoch_count());
}

}  // namespace checker
