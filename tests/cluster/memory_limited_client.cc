// Repeats a put and a get, and fails a different allocation in each round. Every call
// must return or throw, and the client must then work.
// Usage: memory_limited_client CONFIG OBJECT_SIZE MIN_ALLOCATION_SIZE

#include <cstdlib>
#include <iostream>
#include <new>
#include <string>

#include "failing_allocator.h"
#include "reckon/client.h"

namespace {

reckon::Result<reckon::Version> write_object(reckon::Client& client, const std::string& key,
                                             const reckon::Bytes& data) {
  constexpr size_t kPieceSize = 300'000;
  if (data.size() <= kPieceSize) return client.put("default", key, data);
  const auto writer = client.open_writer("default", key);
  for (size_t offset = 0; offset < data.size(); offset += kPieceSize) {
    if (!writer->write(data.slice(offset, kPieceSize))) break;
  }
  return writer->finish({});
}

// Returns false after an error, and exits after a wrong result.
bool try_round_trip(reckon::Client& client, const std::string& key, const reckon::Bytes& data) {
  try {
    if (!write_object(client, key, data)) return false;
    const reckon::Result<reckon::Object> object = client.get("default", key);
    if (object && object->data != data) std::_Exit(2);
    return object.has_value();
  } catch (const std::bad_alloc&) {
    return false;
  }
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  const size_t object_size = std::strtoul(arguments[2], nullptr, 10);
  const size_t min_failing_size = std::strtoul(arguments[3], nullptr, 10);
  const auto client = reckon::Client::open(arguments[1]);
  if (!client) return 1;
  int64_t round = 0;
  bool has_failed_allocation = true;
  while (has_failed_allocation) {
    ++round;
    const auto data =
        reckon::Bytes::from_string(std::string(object_size, static_cast<char>(round)));
    if (!try_round_trip(**client, "control", data)) return 1;
    const std::string key = std::to_string(round);
    reckon::start_allocation_failures(round, min_failing_size, /*is_lasting=*/false);
    try_round_trip(**client, key, data);
    has_failed_allocation = reckon::stop_allocation_failures();
  }
  std::cout << round - 1 << '\n';
}
