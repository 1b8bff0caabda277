#pragma once

#include <istream>
#include <vector>

#include "checker/epoch_checker.h"
#include "checker/operation.h"

namespace checker {

// Checks the evidence from one cluster. Methods throw Violation, or std::invalid_argument for
// malformed input.
class HistoryChecker {
 public:
  // Reads the JSON Lines of `reckon bench --history`. Histories that share keys must use one clock,
  // and together contain every write to those keys.
  void add_history(const std::string& name, std::istream& input);

  // Reads the text log of all runs of one node or monitor, which must have applied a map.
  void add_log(const std::string& name, std::istream& input);

  // Checks that each key is linearizable. With `final_read_start_ns`, each key with an acknowledged
  // write also needs an answered read that started after that time and after those writes.
  void check_keys(std::optional<uint64_t> final_read_start_ns) const;

  std::string format_summary() const;

 private:
  std::unordered_map<std::string, std::vector<Operation>> operations_by_key_;
  EpochChecker epochs_;
  size_t operation_count_ = 0;
  size_t unknown_count_ = 0;
};

}  // namespace checker
