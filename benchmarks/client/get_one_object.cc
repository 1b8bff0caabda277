// The shortest client process: it opens a client, writes one object to its output, and exits.

#include <cstdio>

#include "reckon/client.h"

int main(int argc, char** argv) {
  if (argc != 4) {
    std::fputs("usage: get_one_object CONFIG POOL KEY\n", stderr);
    return 2;
  }
  const auto object = reckon::Client::open(argv[1]).and_then(
      [&](const auto& client) { return client->get(argv[2], argv[3]); });
  if (!object) {
    std::fprintf(stderr, "%s\n", object.error().message.c_str());
    return 1;
  }
  std::fwrite(object->data.view().data(), 1, object->data.size(), stdout);
}
