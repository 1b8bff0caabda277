#include "checker/key_history.h"

#include <fmt/core.h>

#include <algorithm>
#include <unordered_map>

namespace checker {
namespace {

std::unordered_map<uint64_t, Operation*> index_puts_by_value(std::vector<Operation>& operations) {
  std::unordered_map<uint64_t, Operation*> puts;
  for (Operation& operation : operations) {
    if (operation.kind == Kind::Put && !puts.emplace(operation.value, &operation).second) {
      throw std::invalid_argument(
          fmt::format("line {} repeats the value of another put", operation.line_number));
    }
  }
  return puts;
}

void match_reads_to_puts(std::vector<Operation>& operations) {
  const auto puts = index_puts_by_value(operations);
  for (const Operation& read : operations) {
    if (read.kind != Kind::Read || read.outcome != Outcome::Ok) continue;
    Operation* put = puts.contains(read.value) ? puts.at(read.value) : nullptr;
    if (put != nullptr && put->outcome == Outcome::Unknown) {
      put->outcome = Outcome::Ok;
      put->version = read.version;
      put->end_ns = read.end_ns;
    }
    if (put == nullptr || put->outcome != Outcome::Ok || put->start_ns > read.end_ns) {
      throw Violation(
          fmt::format("line {} read a value that no put had written", read.line_number));
    }
    if (put->version != read.version) {
      throw Violation(
          fmt::format("the put on line {} was applied twice: as version {}, and as "
                      "version {} according to line {}",
                      put->line_number, put->version, read.version, read.line_number));
    }
    put->end_ns = std::min(put->end_ns, read.end_ns);
  }
}

void sort_writes_by_version(KeyHistory& history) {
  const auto get_version = [&](size_t index) { return history.definite_operations[index].version; };
  std::ranges::sort(history.write_indexes, {}, get_version);
  const auto duplicate = std::ranges::adjacent_find(history.write_indexes, {}, get_version);
  if (duplicate != history.write_indexes.end()) {
    throw Violation(fmt::format("two writes have version {}", get_version(*duplicate)));
  }
}

}  // namespace

KeyHistory classify_operations(std::vector<Operation> operations) {
  std::ranges::sort(operations, {}, &Operation::start_ns);
  match_reads_to_puts(operations);
  KeyHistory history;
  for (const Operation& operation : operations) {
    const bool is_write = operation.kind != Kind::Read;
    if (operation.outcome == Outcome::Unknown && is_write) {
      history.unknown_writes.push_back(operation);
    }
    if (operation.outcome == Outcome::Unknown || operation.outcome == Outcome::Refused) continue;
    if (operation.outcome == Outcome::Ok && is_write && !operation.is_unordered_write()) {
      history.write_indexes.push_back(history.definite_operations.size());
    }
    history.definite_operations.push_back(operation);
  }
  sort_writes_by_version(history);
  return history;
}

}  // namespace checker
