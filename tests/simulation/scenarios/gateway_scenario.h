#pragma once

// Scenarios with two gateways.

#include "protocol/object_settings.h"
#include "simulation/s3/simulated_gateway.h"
#include "simulation/scenarios/scenario.h"

namespace reckon::simulation::gateway_tests {

using Fields = std::map<std::string, std::string>;

inline const std::string kPath = "/default/object";
inline const Fields kAclQuery{{"acl", ""}};
inline const Fields kPrivate{{kAclName, "private"}};
inline const Fields kPublic{{kAclName, "public-read"}};
inline const S3Call kPut{.method = "PUT", .path = kPath, .body = "later"};
inline const S3Call kDelete{.method = "DELETE", .path = kPath};
// Has several chunks.
inline const std::string kLargeContent(250, 'x');

inline std::string get_element(const std::string& xml, const std::string& name) {
  const size_t start = xml.find("<" + name + ">") + name.size() + 2;
  return xml.substr(start, xml.find('<', start) - start);
}

class GatewayWrites : public Scenario {
 protected:
  explicit GatewayWrites(void (*change_options)(ClusterOptions&) = set_default_options)
      : Scenario(change_options) {
    AccessKey key = make_test_key(Role::Gateway);
    key.pool_rights.clear();
    EXPECT_TRUE(cluster.wait_for(cluster.call_admin(CreateKeyRequest{key})));
    EXPECT_TRUE(cluster.wait_for(
        cluster.call_admin(UpdateBucketRequest{.pool = pg.pool, .is_public = true})));
    for (const char* name : {"first", "second"}) gateways.emplace_back(cluster, name, key);
    cluster.run_for(1s);
  }

  static void set_default_options(ClusterOptions& options) {
    options.client.chunk_size = 100;
    options.node.monotonic_clock_id = "first boot";
  }

  S3Reply send_call(const S3Call& call) {
    return cluster.wait_for(gateways.back().send_call(call));
  }

  S3Reply expect_success(const S3Call& call) {
    S3Reply reply = send_call(call);
    EXPECT_EQ(reply.error_code, "") << call.method << " " << call.path << ": " << reply.body;
    return reply;
  }

  // Returns the S3 error code, or no text.
  std::string read_anonymously(const std::string& path) {
    return send_call({.method = "GET", .path = path, .key = std::nullopt}).error_code;
  }

  std::string create_upload(const Fields& headers = {}) {
    return get_element(expect_success({"POST", kPath, {{"uploads", ""}}, headers}).body,
                       "UploadId");
  }

  static S3Call make_part(const std::string& upload_id, const std::string& content) {
    return {"PUT", kPath, {{"partNumber", "1"}, {"uploadId", upload_id}}, {}, content};
  }

  static S3Call make_completion(const std::string& upload_id, const std::string& etag) {
    return {"POST",
            kPath,
            {{"uploadId", upload_id}},
            {},
            "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag +
                "</ETag></Part></CompleteMultipartUpload>"};
  }

  struct CallPair {
    S3Call abandoned;
    S3Call later;
    // Has the same reply after `abandoned` has ended as it had directly after `later`.
    S3Call read{.method = "GET", .path = kPath};
  };

  // Stalls the abandoned call at each of its requests to the cluster in turn. Its client then
  // closes the connection, and sends the later call through the other gateway.
  void check_later_call_wins(const std::function<CallPair()>& prepare_calls) {
    for (size_t passed_count = 0;; ++passed_count) {
      SCOPED_TRACE(fmt::format("after {} requests", passed_count));
      CallPair calls = prepare_calls();
      bool is_closed = false;
      calls.abandoned.is_connection_closed = [&] { return is_closed; };
      hold_requests_after(passed_count);
      const Future<S3Reply> reply = gateways.front().send_call(calls.abandoned);
      wait_until([&] { return reply.is_ready() || network.get_held_frame_count() > 0; });
      is_closed = !reply.is_ready();
      expect_success(calls.later);
      const S3Reply expected = send_call(calls.read);

      network.set_frame_filter(nullptr);
      network.release_held_frames();
      const S3Reply abandoned_reply = cluster.wait_for(reply);
      cluster.run_for(1s);
      const S3Reply actual = send_call(calls.read);
      ASSERT_EQ(actual.error_code, expected.error_code);
      ASSERT_EQ(actual.body, expected.body);
      if (is_closed) continue;
      EXPECT_GT(passed_count, 1);
      EXPECT_EQ(abandoned_reply.error_code, "");
      return;
    }
  }

  void hold_requests_after(size_t passed_count) {
    network.set_frame_filter([this, passed_count](const SentFrame& sent) mutable {
      const MessageType types[] = {ReadRequest::kType, MutateRequest::kType,
                                   BeginChangeRequest::kType, UpdateBucketRequest::kType};
      if (sent.source != &gateways.front().get_machine() ||
          std::ranges::count(types, sent.frame.type) == 0) {
        return FrameAction::Deliver;
      }
      if (passed_count == 0) return FrameAction::Hold;
      --passed_count;
      return FrameAction::Deliver;
    });
  }

  SimulatedNetwork& network = cluster.get_network();
  std::deque<SimulatedGateway> gateways;
};

class StreamingUploads : public GatewayWrites {
 protected:
  using GatewayWrites::GatewayWrites;

  // Returns a put whose client closes the connection directly after the last byte.
  static S3Call make_upload(const std::string& content, S3Call::Stream stream) {
    return {.method = "PUT",
            .path = kPath,
            .body = content,
            .is_connection_closed = [] { return true; },
            .stream = stream};
  }

  std::string send_upload(const S3Call& call) {
    return cluster.wait_for(gateways.front().send_call(call)).error_code;
  }

  // Returns the content, or the S3 error code.
  std::string read_object() {
    const S3Reply reply = send_call({.method = "GET", .path = kPath});
    return reply.error_code.empty() ? reply.body : reply.error_code;
  }
};

}  // namespace reckon::simulation::gateway_tests
