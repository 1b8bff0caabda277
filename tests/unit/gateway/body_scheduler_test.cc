#include "gateway/body_scheduler.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <numeric>

#include "http/http_connection.h"

namespace reckon::gateway {
namespace {

class BodySchedulerTest : public testing::Test {
 protected:
  Task<void> transfer_body(std::string key_name, size_t step_count) {
    for (size_t step = 0; step < step_count; ++step) {
      co_await bodies_.wait_for_turn(key_name, 256 * kKiB);
      turns_.push_back(key_name);
    }
  }

  void start_transfers(const std::string& key_name, size_t connection_count, size_t step_count) {
    for (size_t index = 0; index < connection_count; ++index) {
      tasks_.spawn(transfer_body(key_name, step_count));
    }
  }

  EventLoop loop_;
  BodyScheduler bodies_{loop_};
  std::vector<std::string> turns_;
  TaskScope tasks_;
};

TEST_F(BodySchedulerTest, KeyBelowItsShareDoesNotWaitForTheLoop) {
  start_transfers("heavy", 100, 4);
  start_transfers("light", 1, 4);
  EXPECT_EQ(turns_, std::vector<std::string>(4, "light"));
}

TEST_F(BodySchedulerTest, SharesDoNotDependOnTheConnectionCount) {
  start_transfers("many", 100, 20);
  start_transfers("one", 1, 2000);
  loop_.run_until([&] { return turns_.size() == 4000; });
  turns_.resize(2000);
  EXPECT_NEAR(std::ranges::count(turns_, "one"), 1000, 50);
}

class TransferGateTest : public testing::Test {
 protected:
  static constexpr size_t kBodySize = kMiB;

  // Only the first of two requests gets a gate.
  Task<void> echo_bodies(ClientSocket& socket) {
    HttpConnection connection(socket);
    for (const bool has_gate : {true, false}) {
      const HttpResult<HttpRequest> request = co_await connection.read_request();
      if (has_gate) {
        request.value().set_transfer_gate([this](size_t size_bytes) {
          step_sizes_.push_back(size_bytes);
          return bodies_.wait_for_turn("key", size_bytes);
        });
      }
      const HttpResult<Bytes> body = co_await connection.read_piece();
      HttpResponse response{.text = std::string(body.value().view())};
      const HttpResult<void> written = co_await connection.write_response(std::move(response));
      EXPECT_TRUE(written);
    }
  }

  static Task<void> send_requests(ClientSocket& socket) {
    const std::string body = std::string(kBodySize - 1, 'x') + "!";
    const std::string request =
        fmt::format("PUT / HTTP/1.1\r\nHost: s3\r\nContent-Length: {}\r\n\r\n{}", kBodySize, body);
    std::string buffer(kBodySize, '\0');
    for (int count = 0; count < 2; ++count) {
      ClientSocket::Output output{.data = request};
      const Result<void> written = co_await socket.write_output(output);
      EXPECT_TRUE(written);
      std::string response;
      while (!response.ends_with('!')) {
        const Result<size_t> size = co_await socket.read_some(buffer);
        response.append(buffer, 0, size.value());
      }
      EXPECT_TRUE(response.ends_with("\r\n\r\n" + body));
    }
  }

  EventLoop loop_;
  BodyScheduler bodies_{loop_};
  std::vector<size_t> step_sizes_;
};

TEST_F(TransferGateTest, CoversBothBodiesOfOneRequestInBoundedSteps) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
  ClientSocket server(loop_, FileDescriptor(descriptors[0]), nullptr, 1h);
  ClientSocket client(loop_, FileDescriptor(descriptors[1]), nullptr, 1h);
  TaskScope tasks;
  tasks.spawn(echo_bodies(server));
  tasks.spawn(send_requests(client));
  loop_.run_until([&] { return tasks.get_task_count() == 0; });
  EXPECT_THAT(step_sizes_, testing::Each(testing::Le(256 * kKiB)));
  EXPECT_NEAR(std::reduce(step_sizes_.begin(), step_sizes_.end()), 2 * kBodySize, 64 * kKiB);
}

}  // namespace
}  // namespace reckon::gateway
