// Streams standard input to an object, then appends its key to a playlist that other processes may
// be changing too.
//
//   g++ -std=c++20 publish_segment.cc -lreckon -o publish_segment
//   ./publish_segment admin.toml live/0001.ts < 0001.ts

#include <reckon/client.h>

#include <cstdio>
#include <iostream>

namespace {

constexpr std::string_view kPool = "default";
constexpr std::string_view kPlaylistKey = "live/playlist";

reckon::Result<reckon::Version> upload_standard_input(reckon::Client& client,
                                                      const std::string& key) {
  const auto writer =
      client.open_writer(kPool, key, {.metadata = {{"content-type", "video/mp2t"}}});
  std::string buffer(1 << 20, '\0');
  while (const size_t size = std::fread(buffer.data(), 1, buffer.size(), stdin)) {
    const auto written = writer->write(reckon::Bytes::copy_from({buffer.data(), size}));
    if (!written) return tl::unexpected(written.error());
  }
  if (std::ferror(stdin) != 0) {
    return tl::unexpected(reckon::Error{reckon::ErrorCode::IoError, "cannot read standard input"});
  }
  return writer->finish();
}

// Fails with ConditionFailed if another process changes the playlist first.
reckon::Result<reckon::Version> append_to_playlist(reckon::Client& client, const std::string& key) {
  const auto playlist = client.get(kPool, kPlaylistKey);
  std::string content;
  reckon::PutOptions options;
  if (playlist) {
    content = playlist->data.view();
    options.if_version = playlist->stat.version;
  } else if (playlist.error().code == reckon::ErrorCode::NotFound) {
    options.if_absent = true;
  } else {
    return tl::unexpected(playlist.error());
  }
  return client.put(kPool, kPlaylistKey, reckon::Bytes::from_string(content + key + "\n"), options);
}

reckon::Result<reckon::Version> publish_segment(const std::string& config_path,
                                                const std::string& key) {
  const auto client = reckon::Client::open(config_path);
  if (!client) return tl::unexpected(client.error());
  auto version = upload_standard_input(**client, key);
  if (!version) return version;
  do {
    version = append_to_playlist(**client, key);
  } while (!version && version.error().code == reckon::ErrorCode::ConditionFailed);
  return version;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    std::cerr << "usage: publish_segment CONFIG KEY < FILE\n";
    return 2;
  }
  const auto version = publish_segment(arguments[1], arguments[2]);
  if (!version) {
    std::cerr << reckon::get_error_name(version.error().code) << ": " << version.error().message
              << '\n';
    return 1;
  }
  std::cout << "playlist version " << *version << '\n';
}
