#pragma once

#include <string>
#include <vector>

#include "reckon/error.h"
#include "runtime/access_key.h"

namespace reckon {

// Builds a TOML file for ConfigReader, line by line. Keys and table names are bare TOML keys. Add
// the top-level keys before the first table. Durations and sizes are strings (config/quantity.h).
class ConfigWriter {
 public:
  void add_comment(std::string_view line);

  // Later keys belong to the table [name].
  void start_table(std::string_view name);

  void add_string(std::string_view key, std::string_view value);
  void add_strings(std::string_view key, const std::vector<std::string>& values);
  void add_integer(std::string_view key, uint64_t value);
  void add_boolean(std::string_view key, bool value);
  // Adds `name` and `secret` to the current table.
  void add_access_key(const AccessKey& access_key);

  const std::string& get_text() const { return text_; }

  // Creates or replaces `path` atomically and durably, with mode 0600.
  Result<void> write_file(const std::string& path) const;

 private:
  std::string text_;
};

}  // namespace reckon
