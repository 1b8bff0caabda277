// Stores the object "playlist" while the process or one of its threads exits.
// Usage: exiting_client CONFIG global|thread_local|asynchronous

#include <cstdlib>
#include <thread>

#include "reckon/client.h"

namespace {

std::unique_ptr<reckon::Client> client;

reckon::Bytes make_playlist() { return reckon::Bytes::from_string(std::string(20'000, '#')); }

void put_object(std::string_view key, reckon::Bytes data) {
  if (!client->put("default", key, std::move(data))) std::abort();
}

// Makes the library allocate this thread's buffers for datagrams and for connections.
void put_segments() {
  for (int index = 0; index < 10; ++index) put_object("empty", {});
  put_object("segment", make_playlist());
}

struct PlaylistBuffer {
  ~PlaylistBuffer() {
    if (!has_data) return;
    put_segments();
    put_object("playlist", make_playlist());
  }

  bool has_data = false;
};

PlaylistBuffer global_buffer;

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  auto opened = reckon::Client::open(arguments[1]);
  if (!opened) return 1;
  client = std::move(*opened);
  const std::string_view owner = arguments[2];
  put_segments();
  global_buffer.has_data = owner == "global";
  if (owner == "thread_local") {
    std::thread([] {
      thread_local PlaylistBuffer buffer;
      buffer.has_data = true;
      put_segments();
    }).join();
  } else if (owner == "asynchronous") {
    client->put_async("default", "playlist", make_playlist(), {}, [](const auto& /*result*/) {});
  }
}
