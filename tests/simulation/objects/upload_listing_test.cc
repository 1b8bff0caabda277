#include "client/multipart.h"
#include "client/upload_lister.h"
#include "common/event_counter.h"
#include "simulation/objects/object_cluster.h"

namespace reckon::simulation {
namespace {

// Keys and upload ids. A common prefix has an empty id.
using Entries = std::set<std::pair<std::string, std::string>>;

class UploadListingTest : public ObjectClusterTest {
 protected:
  std::string draw_text(size_t min_size, size_t max_size) {
    std::string text(cluster.get_random().draw_integer(min_size, max_size), '\0');
    for (char& byte : text) byte = cluster.get_random().draw_element({'\0', '/', 'a', '\xff'});
    return text;
  }

  void start_upload(const std::string& key) {
    uploads.emplace(key,
                    cluster.wait_for(create_upload(router, {kPool, key}, {})).value().upload_id);
  }

  void change_random_uploads(size_t change_count) {
    for (size_t index = 0; index < change_count; ++index) {
      const auto existing = uploads.lower_bound({draw_text(1, 4), ""});
      if (existing == uploads.end() || cluster.get_random().draw_bool(0.7)) {
        start_upload(draw_text(1, 4));
      } else {
        ASSERT_TRUE(cluster.wait_for(
            abort_upload(router, {kPool, existing->first, existing->second}, 10s)));
        uploads.erase(existing);
      }
    }
  }

  Entries compute_expected_entries(const ListOptions& options) const {
    Entries entries;
    for (auto [key, id] : uploads) {
      if (!key.starts_with(options.prefix)) continue;
      const size_t offset = key.find(options.delimiter, options.prefix.size());
      if (!options.delimiter.empty() && offset != std::string::npos) {
        key.resize(offset + options.delimiter.size());
        id.clear();
      }
      if (key > options.start_after) entries.emplace(key, id);
    }
    return entries;
  }

  Entries list_all_pages(ListOptions options) {
    Entries entries;
    std::string start_after_id;
    while (true) {
      const UploadPage page =
          cluster.wait_for(list_upload_page(router, kPool, options, start_after_id)).value();
      const size_t initial_count = entries.size();
      for (const auto& [upload, time] : page.uploads) entries.emplace(upload.key, upload.upload_id);
      for (const std::string& prefix : page.common_prefixes) entries.emplace(prefix, "");
      EXPECT_EQ(entries.size() - initial_count, page.uploads.size() + page.common_prefixes.size());
      if (!page.is_truncated) return entries;
      EXPECT_EQ(entries.size() - initial_count, options.limit);
      options.start_after = page.marker.key;
      start_after_id = page.marker.upload_id;
    }
  }

  void check_random_listings(size_t listing_count) {
    for (size_t index = 0; index < listing_count; ++index) {
      const ListOptions options{draw_text(0, 1), draw_text(0, 2), draw_text(0, 2),
                                cluster.get_random().draw_element<size_t>({1, 7, 100})};
      ASSERT_EQ(list_all_pages(options), compute_expected_entries(options));
    }
  }

  Entries uploads;
};

TEST_F(UploadListingTest, MatchesAnOrderedSetWhileUploadsChangeAndPgsMove) {
  const uint64_t fallback_count = get_event_counter("client_all_uploads_read");
  change_random_uploads(100);
  for (int round = 0; round < 2; ++round) {
    for (SimulatedNode& node : cluster.get_nodes()) {
      node.crash();
      change_random_uploads(15);
      cluster.run_for(2s);
      check_random_listings(3);
      node.start();
      cluster.run_for(5s);
      change_random_uploads(15);
      ASSERT_EQ(list_all_pages({}), uploads);
    }
  }
  EXPECT_EQ(get_event_counter("client_all_uploads_read"), fallback_count);
}

TEST_F(UploadListingTest, IsExactWhileNoMemberHasTheWholeHistory) {
  cluster.get_network().set_frame_filter([](const SentFrame& sent) {
    return sent.frame.type == CopyRequest::kType ? FrameAction::Drop : FrameAction::Deliver;
  });
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.crash();
    change_random_uploads(60);
    node.start();
    cluster.run_for(3s);
  }
  const uint64_t fallback_count = get_event_counter("client_all_uploads_read");
  EXPECT_EQ(list_all_pages({}), uploads);
  EXPECT_GT(get_event_counter("client_all_uploads_read"), fallback_count);
}

TEST_F(UploadListingTest, LaterPageReadsOnlyItsOwnMarkers) {
  for (int index = 0; index < 1500; ++index) start_upload(fmt::format("{:04}", index));
  const ListOptions options{.start_after = "0500", .limit = 1};
  ASSERT_TRUE(cluster.wait_for(list_upload_page(router, kPool, options, "")));
  start_upload("0500a");

  const uint64_t node_read_count = get_event_counter("pg_upload_name_read");
  const auto client_read_count = std::make_shared<size_t>();
  cluster.get_network().add_frame_observer([client_read_count](const SentFrame& sent) {
    *client_read_count +=
        sent.frame.type == ReadRequest::kType && sent.frame.kind == FrameKind::Reply;
  });
  const UploadPage page = cluster.wait_for(list_upload_page(router, kPool, options, "")).value();
  EXPECT_EQ(page.uploads.at(0).upload.key, "0500a");
  EXPECT_EQ(get_event_counter("pg_upload_name_read"), node_read_count + 1);
  EXPECT_EQ(*client_read_count, 2);
}

}  // namespace
}  // namespace reckon::simulation
