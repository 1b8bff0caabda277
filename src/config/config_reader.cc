#include "config/config_reader.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <charconv>
#include <cmath>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <set>

#include "common/result.h"
#include "config/quantity.h"
#include "config/secret.h"
#include "runtime/address.h"

namespace reckon {
namespace {

constexpr size_t kMaxFileSize = 64 * kKiB;
constexpr size_t kMaxKeyNameSize = 128;

Result<std::string> read_text(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text(kMaxFileSize + 1, '\0');
  file.read(text.data(), text.size());
  if (!file.is_open() || file.bad()) {
    return make_error(ErrorCode::IoError, "cannot read configuration file {}: {}", path,
                      std::strerror(errno));
  }
  text.resize(file.gcount());
  if (text.size() > kMaxFileSize) {
    return make_error(ErrorCode::InvalidArgument, "configuration file {} is larger than {}", path,
                      format_size(kMaxFileSize));
  }
  return text;
}

Result<void> apply_override(toml::table& root, const std::string& assignment) {
  const size_t separator = assignment.find('=');
  const std::vector<std::string> names = absl::StrSplit(assignment.substr(0, separator), '.');
  toml::table* table = &root;
  for (size_t index = 0; table != nullptr && index + 1 < names.size(); ++index) {
    table = table->emplace<toml::table>(names[index]).first->second.as_table();
  }
  if (separator == std::string::npos || table == nullptr) {
    return make_error(ErrorCode::InvalidArgument, "invalid override {:?}: expected TABLE.KEY=VALUE",
                      assignment);
  }
  const std::string value = assignment.substr(separator + 1);
  try {
    const toml::table parsed = toml::parse("value = " + value);
    // The copy has no source position, which identifies it as an override.
    table->insert_or_assign(names.back(), parsed["value"]);
  } catch (const toml::parse_error&) {
    table->insert_or_assign(names.back(), value);
  }
  return {};
}

template <typename T>
Result<T> convert_exactly(const toml::node& node, std::string_view expected) {
  if (const std::optional<T> value = node.value_exact<T>()) return *value;
  return make_error(ErrorCode::InvalidArgument, "expected {}", expected);
}

Result<std::string> convert_string(const toml::node& node) {
  return convert_exactly<std::string>(node, "a quoted string");
}

template <typename T>
Result<T> convert_unsigned(const toml::node& node) {
  const std::string digits =
      node.is_integer() ? std::to_string(node.as_integer()->get()) : node.value_or(std::string());
  T value = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), value);
  if (error == std::errc() && end == digits.data() + digits.size()) return value;
  return make_error(ErrorCode::InvalidArgument, "expected an integer from 0 to {}",
                    std::numeric_limits<T>::max());
}

}  // namespace

struct ConfigReader::Document {
  std::string path;
  std::filesystem::perms permissions;
  toml::table root;
  // The keys that were read, with their enclosing tables and arrays.
  std::set<const toml::node*> known_nodes;
  std::optional<Error> first_invalid_value;
  std::optional<Error> first_missing_key;

  const toml::node* mark_known(std::string_view key) {
    const size_t parent_size = key.find_last_of(".[");
    if (parent_size != std::string_view::npos) {
      const std::string_view parent_key = key.substr(0, parent_size);
      const toml::node* parent = mark_known(parent_key);
      if (parent != nullptr && key[parent_size] == '.' && !parent->is_table()) {
        reject(parent_key, "expected a table");
      }
    }
    return *known_nodes.insert(root.at_path(key).node()).first;
  }

  Error describe_problem(const toml::node* node, std::string_view key,
                         std::string_view reason) const {
    if (node != nullptr && !node->source().begin) {
      return {ErrorCode::InvalidArgument, fmt::format("override {}: {}", key, reason)};
    }
    const std::string line = node == nullptr ? "" : fmt::format(":{}", node->source().begin.line);
    return {ErrorCode::InvalidArgument, fmt::format("{}{}: {}: {}", path, line, key, reason)};
  }

  void reject(std::string_view key, std::string_view reason) {
    const toml::node* node = root.at_path(key).node();
    std::optional<Error>& first_error = node == nullptr ? first_missing_key : first_invalid_value;
    if (!first_error) first_error = describe_problem(node, key, reason);
  }

  template <typename T, typename Converter>
  void read(std::string_view key, T& value, Converter convert) {
    const toml::node* node = mark_known(key);
    if (node == nullptr) return;
    Result<T> converted = convert(*node);
    if (!converted) return reject(key, converted.error().message);
    value = std::move(*converted);
  }

  Result<void> check_known(const toml::node& node, const std::string& key) const {
    if (&node != &root && !known_nodes.contains(&node)) {
      return tl::unexpected(describe_problem(&node, key, "unknown key"));
    }
    if (const toml::table* table = node.as_table()) {
      const std::string prefix = key.empty() ? "" : key + ".";
      for (const auto& [name, child] : *table) {
        RECKON_RETURN_IF_ERROR(check_known(child, prefix + std::string(name.str())));
      }
    } else if (const toml::array* array = node.as_array()) {
      for (size_t index = 0; index < array->size(); ++index) {
        RECKON_RETURN_IF_ERROR(check_known((*array)[index], fmt::format("{}[{}]", key, index)));
      }
    }
    return {};
  }
};

Result<ConfigReader> ConfigReader::open(const std::string& path,
                                        const std::vector<std::string>& overrides) {
  const Result<std::string> text = read_text(path);
  RECKON_RETURN_IF_ERROR(text);
  try {
    // On failure every permission bit is set, so read_access_key() refuses the file.
    std::error_code status_error;
    const auto permissions = std::filesystem::status(path, status_error).permissions();
    auto document = std::make_unique<Document>(Document{path, permissions, toml::parse(*text)});
    for (const std::string& assignment : overrides) {
      RECKON_RETURN_IF_ERROR(apply_override(document->root, assignment));
    }
    return ConfigReader(std::move(document));
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::InvalidArgument, "{}:{}: invalid TOML: {}", path,
                      error.source().begin.line, error.description());
  }
}

ConfigReader::ConfigReader(std::unique_ptr<Document> document) : document_(std::move(document)) {}
ConfigReader::ConfigReader(ConfigReader&&) noexcept = default;
ConfigReader::~ConfigReader() = default;

bool ConfigReader::has_key(std::string_view key) const {
  return static_cast<bool>(document_->root.at_path(key));
}

void ConfigReader::require(std::string_view key) {
  if (!has_key(key)) reject(key, "required key is missing");
}

void ConfigReader::read(std::string_view key, std::string& value) {
  document_->read(key, value, convert_string);
}

void ConfigReader::read(std::string_view key, bool& value) {
  document_->read(key, value, [](const toml::node& node) {
    return convert_exactly<bool>(node, "true or false");
  });
}

void ConfigReader::read(std::string_view key, uint32_t& value) {
  document_->read(key, value, convert_unsigned<uint32_t>);
}

void ConfigReader::read(std::string_view key, uint64_t& value) {
  document_->read(key, value, convert_unsigned<uint64_t>);
}

void ConfigReader::read(std::string_view key, double& value) {
  document_->read(key, value, [](const toml::node& node) -> Result<double> {
    const std::optional<double> number = node.value<double>();
    if (number && std::isfinite(*number)) return *number;
    return make_error(ErrorCode::InvalidArgument, "expected a finite number");
  });
}

void ConfigReader::read(std::string_view key, Duration& value) {
  document_->read(key, value, [](const toml::node& node) {
    return convert_exactly<std::string>(node, "a quoted duration, such as \"10s\"")
        .and_then(parse_duration);
  });
}

void ConfigReader::read_size(std::string_view key, uint64_t& size_bytes) {
  document_->read(key, size_bytes, [](const toml::node& node) {
    return node.is_string() ? parse_size(node.as_string()->get())
                            : convert_unsigned<uint64_t>(node);
  });
}

void ConfigReader::read_address(std::string_view key, Address& address) {
  document_->read(key, address, [](const toml::node& node) -> Result<Address> {
    Result<Address> text = convert_string(node);
    RECKON_RETURN_IF_ERROR(text.and_then(parse_address));
    return text;
  });
}

void ConfigReader::read_addresses(std::string_view key, std::vector<Address>& addresses) {
  const size_t address_count = read_array_size(key);
  if (!has_key(key)) return;
  if (address_count == 0) return reject(key, "expected at least one address");
  addresses.resize(address_count);
  for (size_t index = 0; index < address_count; ++index) {
    read_address(fmt::format("{}[{}]", key, index), addresses[index]);
  }
}

void ConfigReader::read_access_key(std::string_view key, AccessKey& access_key) {
  const std::string name_key = fmt::format("{}.name", key);
  require(name_key);
  read(name_key, access_key.name);
  if (has_key(name_key) && (access_key.name.empty() || access_key.name.size() > kMaxKeyNameSize)) {
    reject(name_key, fmt::format("expected 1 to {} bytes", kMaxKeyNameSize));
  }

  const std::string secret_key = fmt::format("{}.secret", key);
  require(secret_key);
  document_->read(secret_key, access_key.secret, [](const toml::node& node) {
    return convert_string(node).and_then(parse_secret);
  });

  using std::filesystem::perms;
  const perms shared_permissions = document_->permissions & (perms::group_all | perms::others_all);
  if (has_key(secret_key) && shared_permissions != perms::none) {
    document_->first_invalid_value = Error{
        ErrorCode::AccessDenied,
        fmt::format("{0} holds a secret but has mode {1:04o}, which gives other users access; run "
                    "chmod 600 {0}",
                    document_->path, static_cast<unsigned>(document_->permissions))};
  }
}

size_t ConfigReader::read_array_size(std::string_view key) {
  size_t size = 0;
  document_->read(key, size, [](const toml::node& node) -> Result<size_t> {
    if (node.is_array()) return node.as_array()->size();
    return make_error(ErrorCode::InvalidArgument, "expected an array");
  });
  return size;
}

void ConfigReader::reject(std::string_view key, std::string_view reason) {
  document_->reject(key, reason);
}

Result<void> ConfigReader::finish() const {
  if (document_->first_invalid_value) return tl::unexpected(*document_->first_invalid_value);
  // A misspelled required key is both unknown and missing; only the former error has a line.
  RECKON_RETURN_IF_ERROR(document_->check_known(document_->root, ""));
  if (document_->first_missing_key) return tl::unexpected(*document_->first_missing_key);
  return {};
}

}  // namespace reckon
