// Runs a workload once for every STRIDE-th allocation from FIRST on, in a new process each time,
// and fails that allocation ("once") or also all later ones ("lasting"). Every call must return,
// throw or complete, its result must be true, and the client must then work. Prints the number of
// runs. Usage: allocation_failure_client CONFIG WORKLOAD once|lasting FIRST STRIDE

#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <exception>
#include <iostream>
#include <latch>
#include <map>
#include <new>
#include <string>
#include <thread>

#include "failing_allocator.h"
#include "reckon/client.h"

namespace reckon {
namespace {

constexpr const char* kPool = "default";
constexpr std::chrono::seconds kTimeout{60};
// The exit code of a run that had too few allocations to fail one.
constexpr int kNoFailureExitCode = 10;
constexpr size_t kLargeSize = (1 << 20) + 1;
constexpr size_t kWriteCount = 3;

void check_condition(bool condition, const char* message) {
  if (condition) return;
  std::cerr << message << '\n';
  std::_Exit(2);
}

template <typename Function>
void ignore_allocation_failure(Function function) {
  try {
    function();
  } catch (const std::exception&) {
    return;
  }
}

// One write of `data` to a new key, and what the client has reported about it.
struct Write {
  enum class Outcome : uint8_t { NotApplied, Unknown, Applied };

  void record_result(const Result<Version>& result) {
    if (result) {
      outcome = Outcome::Applied;
    } else if (result.error().code != ErrorCode::OutcomeUnknown) {
      outcome = Outcome::NotApplied;
    }
  }

  std::string key;
  Bytes data;
  Outcome outcome = Outcome::NotApplied;
};

struct Run {
  std::unique_ptr<Client> client;
  std::array<Write, kWriteCount> writes;
};

void put_and_get(Client& client, Write& write) {
  write.outcome = Write::Outcome::Unknown;
  write.record_result(client.put(kPool, write.key, write.data, {.timeout = kTimeout}));
  const Result<Object> object = client.get(kPool, write.key, {.timeout = kTimeout});
  check_condition(!object || object->data == write.data, "a get returned wrong data");
}

// Continues after each failure, which must not commit a part of the data.
void write_pieces(ObjectWriter& writer, const Bytes& data) {
  constexpr size_t kPieceSize = 400'000;
  for (size_t offset = 0; offset < data.size(); offset += kPieceSize) {
    ignore_allocation_failure([&] { std::ignore = writer.write(data.slice(offset, kPieceSize)); });
  }
}

void run_streams(Run& run) {
  Write& write = run.writes.back();
  const auto discarded_writer = run.client->open_writer(kPool, run.writes.front().key);
  const auto writer = run.client->open_writer(kPool, write.key, {.timeout = kTimeout});
  write_pieces(*discarded_writer, write.data);
  write_pieces(*writer, write.data);
  write.outcome = Write::Outcome::Unknown;
  write.record_result(writer->finish());
  const auto reader = run.client->open_reader(kPool, write.key, {.timeout = kTimeout});
  for (size_t offset = 0; reader && offset < write.data.size();) {
    const Result<Bytes> piece = (*reader)->read();
    if (!piece) return;
    check_condition(!piece->empty() && *piece == write.data.slice(offset, piece->size()),
                    "a reader returned wrong data");
    offset += piece->size();
  }
}

void run_asynchronous_calls(Run& run) {
  static std::latch completions(kWriteCount + 1);
  for (Write& write : run.writes) {
    try {
      run.client->put_async(kPool, write.key, write.data, {.timeout = kTimeout},
                            [&write](const Result<Version>& result) {
                              write.outcome = Write::Outcome::Unknown;
                              write.record_result(result);
                              completions.count_down();
                            });
    } catch (const std::exception&) {
      completions.count_down();
    }
  }
  try {
    run.client->list_async(kPool, {.prefix = run.writes.front().key, .timeout = kTimeout},
                           [](const Result<ListPage>&) { completions.count_down(); });
  } catch (const std::exception&) {
    completions.count_down();
  }
  completions.wait();
}

void run_threads(Run& run) {
  std::array<std::jthread, kWriteCount> threads;
  for (size_t index = 0; index < kWriteCount; ++index) {
    threads.at(index) = std::jthread([&run, index] {
      ignore_allocation_failure([&] { put_and_get(*run.client, run.writes.at(index)); });
    });
  }
}

void run_upload(Run& run) {
  Write& write = run.writes.back();
  const auto upload = run.client->create_upload(kPool, write.key, {.timeout = kTimeout});
  if (!upload) return;
  const auto writer = run.client->open_part_writer(*upload, 1, {kTimeout});
  write_pieces(*writer, write.data);
  if (!writer->finish()) return;
  std::ignore = run.client->list_parts(*upload, {kTimeout});
  std::ignore = run.client->list_uploads(kPool, write.key, {kTimeout});
  write.outcome = Write::Outcome::Unknown;
  write.record_result(run.client->complete_upload(*upload, {{1}}, {.timeout = kTimeout}));
}

// Closes and destroys the client during its first calls.
void run_close(Run& run) {
  const std::unique_ptr<Client> client = std::move(run.client);
  const auto writer = client->open_writer(kPool, run.writes.back().key);
  ignore_allocation_failure([&] { put_and_get(*client, run.writes.front()); });
  for (const Write& write : run.writes) {
    client->get_async(kPool, write.key, {}, [](const Result<Object>&) {});
  }
  client->close();
}

void check_write(Client& client, const Write& write) {
  const Result<Object> object = client.get(kPool, write.key, {.timeout = kTimeout});
  if (object) {
    check_condition(object->data == write.data, "an object has wrong data");
    check_condition(write.outcome != Write::Outcome::NotApplied, "a failed write was applied");
  } else {
    check_condition(object.error().code == ErrorCode::NotFound, object.error().message.c_str());
    check_condition(write.outcome != Write::Outcome::Applied, "an acknowledged write is missing");
  }
}

void check_stream_write(Client& client, const Bytes& data) {
  const Write write{"control", data, Write::Outcome::Applied};
  const auto writer = client.open_writer(kPool, write.key, {.timeout = kTimeout});
  check_condition(writer->write(data) && writer->finish(), "a later writer failed");
  check_write(client, write);
}

// The cleanup of a stream may have failed an allocation on the loop that the first attempt joins.
template <typename Function>
void retry_after_allocation_failure(Function function) {
  try {
    function();
  } catch (const std::bad_alloc&) {
    function();
  }
}

int run_workload(const char* config_path, void (*workload)(Run&), int64_t number, bool is_lasting) {
  Run run{Client::open(config_path).value()};
  const std::array<size_t, kWriteCount> sizes = {100, 200'000, kLargeSize};
  for (size_t index = 0; index < kWriteCount; ++index) {
    run.writes.at(index) = {
        std::to_string(::getppid()) + "/" + std::to_string(number) + "/" + std::to_string(index),
        Bytes::from_string(std::string(sizes.at(index), static_cast<char>(number + index)))};
  }
  start_allocation_failures(number, /*min_size=*/0, is_lasting);
  ignore_allocation_failure([&] { workload(run); });
  const bool has_failed = stop_allocation_failures();
  if (!run.client) run.client = Client::open(config_path).value();
  for (const Write& write : run.writes) {
    retry_after_allocation_failure([&] { check_write(*run.client, write); });
  }
  retry_after_allocation_failure([&] { check_stream_write(*run.client, run.writes.back().data); });
  return has_failed ? 0 : kNoFailureExitCode;
}

}  // namespace
}  // namespace reckon

int main(int /*argument_count*/, char** arguments) {
  using namespace reckon;
  const std::map<std::string, void (*)(Run&)> workloads = {{"streams", run_streams},
                                                           {"asynchronous", run_asynchronous_calls},
                                                           {"threads", run_threads},
                                                           {"upload", run_upload},
                                                           {"close", run_close}};
  const bool is_lasting = std::string(arguments[3]) == "lasting";
  const int64_t stride = std::strtol(arguments[5], nullptr, 10);
  int64_t run_count = 0;
  for (int64_t number = std::strtol(arguments[4], nullptr, 10);; number += stride, ++run_count) {
    const pid_t pid = ::fork();
    if (pid == 0) {
      std::_Exit(run_workload(arguments[1], workloads.at(arguments[2]), number, is_lasting));
    }
    int status = 0;
    ::waitpid(pid, &status, 0);
    if (WIFEXITED(status) && WEXITSTATUS(status) == kNoFailureExitCode) break;
    if (status == 0) continue;
    std::cerr << "the run that fails allocation " << number << " has wait status " << status
              << '\n';
    return 1;
  }
  std::cout << run_count << '\n';
}
