#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/units.h"
#include "reckon/error.h"
#include "runtime/transport.h"

namespace reckon {

// Reads and validates one TOML file. A `key` is a path such as "store.cache_size" or
// "keys[0].name". Read every key that the file may have, then call finish(), which reports the
// first problem; values are meaningful only if it succeeds.
//
//   Result<ConfigReader> reader = ConfigReader::open(path);
//   RECKON_RETURN_IF_ERROR(reader);
//   reader->require("node.rack");
//   reader->read("node.rack", config.rack);
//   reader->read_size("store.cache_size", config.cache_size_bytes);
//   RECKON_RETURN_IF_ERROR(reader->finish());
class ConfigReader {
 public:
  // Each of `overrides` is "TABLE.KEY=VALUE" and replaces that key of the file. A VALUE that is not
  // valid TOML is a string, so "store.capacity=64MiB" needs no quotes.
  static Result<ConfigReader> open(const std::string& path,
                                   const std::vector<std::string>& overrides = {});

  ConfigReader(ConfigReader&&) noexcept;
  ~ConfigReader();

  bool has_key(std::string_view key) const;
  // Records an error if `key` is absent.
  void require(std::string_view key);

  // Each read leaves `value` unchanged if `key` is absent.
  void read(std::string_view key, std::string& value);
  void read(std::string_view key, bool& value);
  void read(std::string_view key, uint32_t& value);
  // A value above the range of TOML integers (2^63 - 1) is written as a decimal string.
  void read(std::string_view key, uint64_t& value);
  void read(std::string_view key, double& value);
  // A string such as "10s".
  void read(std::string_view key, Duration& value);
  // An integer, or a string such as "4KiB".
  void read_size(std::string_view key, uint64_t& size_bytes);
  void read_address(std::string_view key, Address& address);
  // A non-empty array.
  void read_addresses(std::string_view key, std::vector<Address>& addresses);

  // Reads the required table `key`, which has `name` and `secret`, into those fields. Records
  // ErrorCode::AccessDenied if anyone but the file's owner has access to the file.
  void read_access_key(std::string_view key, AccessKey& access_key);

  // Returns the length of the array `key`, or 0 if it is absent.
  size_t read_array_size(std::string_view key);

  // Records the caller's own validation error, as "FILE:LINE: `key`: `reason`".
  void reject(std::string_view key, std::string_view reason);

  // Fails if the file has a key that was not read, or if an error was recorded.
  Result<void> finish() const;

 private:
  // Keeps toml++ out of this header.
  struct Document;

  explicit ConfigReader(std::unique_ptr<Document> document);

  std::unique_ptr<Document> document_;
};

}  // namespace reckon
