#include "config/config_writer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <sstream>

#include "common/file_descriptor.h"
#include "common/result.h"
#include "config/secret.h"

namespace reckon {
namespace {

std::string quote_string(std::string_view text) {
  std::ostringstream output;
  output << toml::toml_formatter(toml::value<std::string>(text),
                                 toml::format_flags::allow_unicode_strings);
  return output.str();
}

bool write_all(const FileDescriptor& file, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written_size = ::write(file.get(), text.data(), text.size());
    if (written_size < 0) return false;
    text.remove_prefix(written_size);
  }
  return true;
}

bool sync_parent_directory(const std::filesystem::path& path) {
  const FileDescriptor directory(::open((path.parent_path() / ".").c_str(), O_RDONLY | O_CLOEXEC));
  return directory.is_open() && ::fsync(directory.get()) == 0;
}

}  // namespace

void ConfigWriter::add_comment(std::string_view line) { text_ += fmt::format("# {}\n", line); }

void ConfigWriter::start_table(std::string_view name) { text_ += fmt::format("\n[{}]\n", name); }

void ConfigWriter::add_string(std::string_view key, std::string_view value) {
  text_ += fmt::format("{} = {}\n", key, quote_string(value));
}

void ConfigWriter::add_strings(std::string_view key, const std::vector<std::string>& values) {
  std::vector<std::string> quoted_values(values.size());
  std::ranges::transform(values, quoted_values.begin(), quote_string);
  text_ += fmt::format("{} = [{}]\n", key, fmt::join(quoted_values, ", "));
}

void ConfigWriter::add_integer(std::string_view key, uint64_t value) {
  if (!std::in_range<int64_t>(value)) return add_string(key, std::to_string(value));
  text_ += fmt::format("{} = {}\n", key, value);
}

void ConfigWriter::add_boolean(std::string_view key, bool value) {
  text_ += fmt::format("{} = {}\n", key, value);
}

void ConfigWriter::add_access_key(const AccessKey& access_key) {
  add_string("name", access_key.name);
  add_string("secret", format_secret(access_key.secret));
}

Result<void> ConfigWriter::write_file(const std::string& path) const {
  std::string temporary_path = path + ".XXXXXX";
  // mkostemp() creates the file with mode 0600.
  const FileDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));
  if (file.is_open() && write_all(file, text_) && ::fsync(file.get()) == 0 &&
      ::rename(temporary_path.c_str(), path.c_str()) == 0 && sync_parent_directory(path)) {
    return {};
  }
  auto error = make_error(ErrorCode::IoError, "cannot write {}: {}", path, std::strerror(errno));
  if (file.is_open()) ::unlink(temporary_path.c_str());
  return error;
}

}  // namespace reckon
