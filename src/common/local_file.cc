#include "common/local_file.h"

#include <absl/strings/numbers.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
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

// A link of the form /proc/PID/fd/N.
struct DescriptorLink {
  int descriptor = 0;
  bool is_own_process = false;
};

// Returns the link to which a path such as /dev/stdout or /proc/1/fd/3 leads. Opening that path
// would ignore the descriptor's offset and O_APPEND.
std::optional<DescriptorLink> find_descriptor_link(std::filesystem::path path) {
  constexpr int kMaxLinkCount = 40;
  std::error_code error;
  path = absolute(path, error);
  for (int count = 0; count < kMaxLinkCount && is_symlink(path, error); ++count) {
    const std::filesystem::path directory = path.parent_path();
    struct statfs file_system = {};
    int descriptor = 0;
    if (::statfs(directory.c_str(), &file_system) == 0 && file_system.f_type == PROC_SUPER_MAGIC &&
        absl::SimpleAtoi(path.filename().native(), &descriptor)) {
      return DescriptorLink{descriptor, equivalent(directory, "/proc/self/fd", error) ||
                                            equivalent(directory, "/proc/thread-self/fd", error)};
    }
    path = directory / read_symlink(path, error);
  }
  return std::nullopt;
}

bool is_same_file(const std::string& path, int descriptor) {
  struct stat path_status = {};
  struct stat descriptor_status = {};
  return ::stat(path.c_str(), &path_status) == 0 && ::fstat(descriptor, &descriptor_status) == 0 &&
         path_status.st_dev == descriptor_status.st_dev &&
         path_status.st_ino == descriptor_status.st_ino;
}

FilePointer duplicate_descriptor(int descriptor, const char* mode) {
  const int duplicate = ::dup(descriptor);
  return {duplicate < 0 ? nullptr : ::fdopen(duplicate, mode), std::fclose};
}

FilePointer open_input(const std::string& path) {
  // A standard stream stays open.
  if (path == "-") return {stdin, std::fflush};
  const std::optional<DescriptorLink> link = find_descriptor_link(path);
  if (link && link->is_own_process) return duplicate_descriptor(link->descriptor, "rb");
  return {std::fopen(path.c_str(), "rb"), std::fclose};
}

FilePointer open_output(const std::string& path) {
  if (path == "-") return {stdout, std::fflush};
  const std::optional<DescriptorLink> link = find_descriptor_link(path);
  // That includes a descriptor that was inherited from the process in `path`.
  if (link && is_same_file(path, link->descriptor)) {
    return duplicate_descriptor(link->descriptor, "wb");
  }
  return {std::fopen(path.c_str(), link ? "ab" : "wb"), std::fclose};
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
  FilePointer file = open_input(path);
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
  file_ = open_output(path_);
  if (!file_) return make_file_error("create", path_);
  return {};
}

Result<void> OutputFile::open_for_replacement() {
  struct stat status = {};
  const bool exists = ::stat(path_.c_str(), &status) == 0;
  if (path_ == "-" || find_descriptor_link(path_) || (exists && !S_ISREG(status.st_mode))) {
    return open_in_place();
  }
  if (exists) {
    if (::access(path_.c_str(), W_OK) != 0) return make_file_error("write", path_);
    // The target of a symbolic link is replaced, not the link.
    path_ = std::filesystem::canonical(path_);
  } else if (::lstat(path_.c_str(), &status) == 0) {
    return make_error(ErrorCode::IoError,
                      "cannot write {:?}: it is a symbolic link whose target does not exist",
                      path_);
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
