#include "common/local_file.h"

#include <absl/strings/numbers.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <optional>

namespace reckon {
namespace {

tl::unexpected<Error> make_file_error(std::string_view action, const std::string& path) {
  return make_error(ErrorCode::IoError, "cannot {} {:?}: {}", action, path, std::strerror(errno));
}

// Returns the descriptor that a path such as /dev/stdout or /dev/fd/3 names. Opening that path
// would ignore the descriptor's offset and O_APPEND.
std::optional<int> find_named_descriptor(std::filesystem::path path) {
  constexpr int kMaxLinkCount = 40;
  std::error_code error;
  for (int count = 0; count < kMaxLinkCount && is_symlink(path, error); ++count) {
    int descriptor = 0;
    if (equivalent(path.parent_path(), "/proc/self/fd", error) &&
        absl::SimpleAtoi(path.filename().native(), &descriptor)) {
      return descriptor;
    }
    path = path.parent_path() / read_symlink(path, error);
  }
  return std::nullopt;
}

FilePointer open_file(const std::string& path, const char* mode, std::FILE* standard_stream) {
  if (const std::optional<int> descriptor = find_named_descriptor(path)) {
    const int duplicate = ::dup(*descriptor);
    return {duplicate < 0 ? nullptr : ::fdopen(duplicate, mode), std::fclose};
  }
  if (path != "-") return {std::fopen(path.c_str(), mode), std::fclose};
  // A standard stream stays open.
  return {standard_stream, std::fflush};
}

mode_t get_new_file_mode() {
  const mode_t mask = ::umask(0);
  ::umask(mask);
  return DEFFILEMODE & ~mask;
}

// It is never freed, because a signal handler may run on any thread at any time.
std::array<char, PATH_MAX> temporary_path_buffer;

void remove_temporary_file_and_terminate(int signal_number) {
  ::unlink(temporary_path_buffer.data());
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

// Like mkstemp(), with the resulting path in `temporary_path_buffer`.
int create_temporary_file(const std::string& path_template) {
  temporary_path_buffer = {};
  path_template.copy(temporary_path_buffer.data(), temporary_path_buffer.size() - 1);
  for (const int signal_number : {SIGHUP, SIGINT, SIGPIPE, SIGQUIT, SIGTERM, SIGXFSZ}) {
    if (std::signal(signal_number, remove_temporary_file_and_terminate) == SIG_IGN) {
      std::signal(signal_number, SIG_IGN);
    }
  }
  return ::mkstemp(temporary_path_buffer.data());
}

}  // namespace

Result<InputFile> InputFile::open(const std::string& path) {
  FilePointer file = open_file(path, "rb", stdin);
  if (!file) return make_file_error("open", path);
  return InputFile(path, std::move(file));
}

uint64_t InputFile::get_size() const {
  struct stat status = {};
  return ::fstat(::fileno(file_.get()), &status) == 0 ? status.st_size : 0;
}

Result<Bytes> InputFile::read(size_t max_size) {
  size_t size = 0;
  const Bytes buffer = Bytes::create(
      max_size, [&](char* data) { size = std::fread(data, 1, max_size, file_.get()); });
  if (std::ferror(file_.get()) != 0) return make_file_error("read", path_);
  return buffer.slice(0, size);
}

OutputFile::~OutputFile() {
  if (!temporary_path_.empty()) ::unlink(temporary_path_.c_str());
}

Result<void> OutputFile::open_in_place() {
  file_ = open_file(path_, "wb", stdout);
  if (!file_) return make_file_error("create", path_);
  return {};
}

Result<void> OutputFile::open_for_replacement() {
  struct stat status = {};
  const bool exists = ::stat(path_.c_str(), &status) == 0;
  if (path_ == "-" || find_named_descriptor(path_) || (exists && !S_ISREG(status.st_mode))) {
    return open_in_place();
  }
  if (exists) {
    if (::access(path_.c_str(), W_OK) != 0) return make_file_error("write", path_);
    // The target of a symbolic link is replaced, not the link.
    path_ = std::filesystem::canonical(path_);
  }
  const int descriptor =
      create_temporary_file(std::filesystem::path(path_).replace_filename(".reckon-get-XXXXXX"));
  if (descriptor < 0) return make_file_error("create", path_);
  temporary_path_ = temporary_path_buffer.data();
  file_.reset(::fdopen(descriptor, "wb"));
  const mode_t mode = exists ? status.st_mode & ACCESSPERMS : get_new_file_mode();
  if (!file_ || ::fchmod(descriptor, mode) != 0) return make_file_error("create", path_);
  return {};
}

Result<void> OutputFile::write(std::string_view data) {
  // Each stdio call holds the stream's lock.
  if (std::fwrite(data.data(), 1, data.size(), file_.get()) == data.size() &&
      std::fflush(file_.get()) == 0) {
    return {};
  }
  return make_file_error("write", path_);
}

Result<void> OutputFile::commit() {
  if (file_.get_deleter()(file_.release()) != 0) return make_file_error("write", path_);
  if (temporary_path_.empty()) return {};
  if (::rename(temporary_path_.c_str(), path_.c_str()) != 0) {
    return make_file_error("replace", path_);
  }
  temporary_path_.clear();
  return {};
}

}  // namespace reckon
