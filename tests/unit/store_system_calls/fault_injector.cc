#include "unit/store_system_calls/fault_injector.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/filter.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <thread>
#include <utility>
#include <vector>

#include "common/assertion.h"

namespace reckon {
namespace {

// Which arguments name the file: the first, or the first two as in openat().
enum class Target : uint8_t { Descriptor, Path, RelativePath };
// `Changes` can fail with ENOSPC, and `Allocates` does so on every full disk.
enum class Effect : uint8_t { None, Changes, Allocates };

struct CallType {
  int number;
  const char* name;
  Target target = Target::Descriptor;
  Effect effect = Effect::None;
};

constexpr auto kCallTypes = std::to_array<CallType>({
    {SYS_close, "close"},
    {SYS_fadvise64, "fadvise"},
    {SYS_fallocate, "fallocate", Target::Descriptor, Effect::Allocates},
    {SYS_fcntl, "fcntl"},
    {SYS_fdatasync, "fdatasync", Target::Descriptor, Effect::Changes},
    {SYS_flock, "flock"},
    {SYS_fstat, "stat"},
    {SYS_fstatfs, "statfs"},
    {SYS_fsync, "fsync", Target::Descriptor, Effect::Changes},
    {SYS_ftruncate, "ftruncate", Target::Descriptor, Effect::Changes},
    {SYS_getdents64, "getdents"},
    {SYS_ioctl, "ioctl"},
    {SYS_lseek, "lseek"},
    {SYS_pread64, "read"},
    {SYS_preadv2, "read"},
    {SYS_pwrite64, "write", Target::Descriptor, Effect::Allocates},
    {SYS_pwritev2, "write", Target::Descriptor, Effect::Allocates},
    {SYS_read, "read"},
    {SYS_readahead, "readahead"},
    {SYS_sync_file_range, "sync_file_range", Target::Descriptor, Effect::Changes},
    {SYS_write, "write", Target::Descriptor, Effect::Allocates},
    {SYS_statfs, "statfs", Target::Path},
    {SYS_faccessat, "access", Target::RelativePath},
    {SYS_linkat, "link", Target::RelativePath, Effect::Allocates},
    {SYS_mkdirat, "mkdir", Target::RelativePath, Effect::Allocates},
    {SYS_newfstatat, "stat", Target::RelativePath},
    {SYS_openat, "open", Target::RelativePath, Effect::Allocates},
    {SYS_renameat2, "rename", Target::RelativePath, Effect::Changes},
    {SYS_statx, "stat", Target::RelativePath},
    {SYS_unlinkat, "unlink", Target::RelativePath},
#ifdef __x86_64__
    {SYS_access, "access", Target::Path},
    {SYS_link, "link", Target::Path, Effect::Allocates},
    {SYS_mkdir, "mkdir", Target::Path, Effect::Allocates},
    {SYS_rename, "rename", Target::Path, Effect::Changes},
    {SYS_renameat, "rename", Target::RelativePath, Effect::Changes},
    {SYS_rmdir, "rmdir", Target::Path},
    {SYS_unlink, "unlink", Target::Path},
#endif
});

// On the stack, because the intercepted thread may hold a lock of the allocator.
using PathBuffer = fmt::basic_memory_buffer<char, PATH_MAX>;

int install_filter() {
  std::vector<sock_filter> program{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  for (const CallType& type : kCallTypes) {
    program.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ, static_cast<uint32_t>(type.number), 0, 1));
    program.push_back(BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF));
  }
  program.push_back(BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW));
  const sock_fprog filter{static_cast<uint16_t>(program.size()), program.data()};
  ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  const int listener =
      ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &filter);
  RECKON_ASSERT(listener >= 0, "seccomp failed with errno {}", errno);
  return listener;
}

template <typename T>
const T* get_pointer(const seccomp_data& call, size_t argument_index) {
  return std::bit_cast<const T*>(call.args[argument_index]);
}

PathBuffer resolve_path(const CallType& type, const seccomp_data& call) {
  std::string_view name;
  if (type.target != Target::Descriptor) {
    name = get_pointer<char>(call, type.target == Target::Path ? 0 : 1);
  }
  PathBuffer path;
  if (!name.starts_with('/')) {
    fmt::format_to(std::back_inserter(path), "/proc/self/fd/{}", static_cast<int>(call.args[0]));
    path.push_back('\0');
    std::array<char, PATH_MAX> target{};
    const ssize_t size = ::readlink(path.data(), target.data(), target.size());
    path.clear();
    path.append(std::string_view(target.data(), std::max<ssize_t>(size, 0)));
    if (!name.empty()) path.push_back('/');
  }
  path.append(name);
  return path;
}

Effect find_effect(const CallType& type, const seccomp_data& call, const std::string& path) {
  struct stat attributes{};
  const bool exists = ::stat(path.c_str(), &attributes) == 0;
  if (call.nr == SYS_openat && (exists || (call.args[2] & O_CREAT) == 0)) return Effect::None;
  if (type.name == std::string_view("mkdir") && exists) return Effect::None;
  if (call.nr == SYS_pwritev2 &&
      std::cmp_less_equal(call.args[3] + get_pointer<iovec>(call, 1)->iov_len,
                          attributes.st_size)) {
    return Effect::Changes;
  }
  return type.effect;
}

std::string replace_numbers(std::string_view text) {
  std::string replaced;
  for (const char character : text) {
    if (character < '0' || character > '9') {
      replaced += character;
    } else if (!replaced.ends_with('N')) {
      replaced += 'N';
    }
  }
  return replaced;
}

}  // namespace

FaultInjector::FaultInjector(std::filesystem::path directory, Fault fault)
    : directory_(std::move(directory)),
      fault_(std::move(fault)),
      has_injected_fault_(fault_.fills_disk && fault_.call_kind.empty()) {
  // A thread that starts before the filter is not subject to it.
  std::thread(&FaultInjector::serve_calls, this).detach();
  listener_ = install_filter();
  listener_.notify_one();
}

CallCounts FaultInjector::get_call_counts() const {
  const std::lock_guard lock(mutex_);
  return call_counts_;
}

void FaultInjector::serve_calls() {
  listener_.wait(-1);
  while (true) {
    seccomp_notif request{};
    if (::ioctl(listener_, SECCOMP_IOCTL_NOTIF_RECV, &request) != 0) continue;
    seccomp_notif_resp response{.id = request.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
    decide_call(request.data, response);
    ::ioctl(listener_, SECCOMP_IOCTL_NOTIF_SEND, &response);
  }
}

void FaultInjector::decide_call(const seccomp_data& call, seccomp_notif_resp& response) {
  const CallType& type = *std::ranges::find(kCallTypes, call.nr, &CallType::number);
  const PathBuffer buffer = resolve_path(type, call);
  const std::string_view path(buffer.data(), buffer.size());
  if (!path.starts_with(directory_.native())) return;

  const Effect effect = find_effect(type, call, std::string(path));
  const bool is_creation = call.nr == SYS_openat && effect == Effect::Allocates;
  const std::string kind = fmt::format("{} .{}", is_creation ? "create" : type.name,
                                       replace_numbers(path.substr(directory_.native().size())));
  const std::lock_guard lock(mutex_);
  CallCount& calls = call_counts_[kind];
  calls.needs_space |= effect != Effect::None;
  const bool is_selected = calls.count++ == fault_.call_index && kind == fault_.call_kind;
  if (is_selected) has_injected_fault_ = true;
  const bool has_room =
      !has_injected_fault_ || effect != Effect::Allocates ||
      (fault_.has_room_for_identity && kind.find(" ./store-") != std::string::npos);
  if (fault_.fills_disk ? !has_room : is_selected) {
    response = {.id = response.id, .error = -fault_.error_number};
  } else if (call.nr == SYS_fsync || call.nr == SYS_fdatasync) {
    response.flags = 0;
  }
}

}  // namespace reckon
