#include "sdk/stream_adapters.h"

#include <pthread.h>

#include <atomic>
#include <thread>

#include "sdk/seekable_reader.h"

namespace reckon {
namespace {

// Delays fork() while it exists. The application may fork between its calls, and must not then copy
// a lock that background work holds, such as that of a static initializer or of getaddrinfo().
class ForkDelay {
 public:
  ForkDelay() {
    [[maybe_unused]] static const int result =
        ::pthread_atfork(wait_for_instances, nullptr, [] { instance_count = 0; });
    ++instance_count;
  }
  ForkDelay(const ForkDelay&) = delete;
  ForkDelay& operator=(const ForkDelay&) = delete;
  ~ForkDelay() { --instance_count; }

 private:
  // After this long, the work is waiting for the network.
  static constexpr Duration kMaxDelay = 1s;

  static void wait_for_instances() {
    const auto deadline = std::chrono::steady_clock::now() + kMaxDelay;
    while (instance_count > 0 && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(1ms);
    }
  }

  static inline std::atomic<int> instance_count = 0;
};

// Owns a stream that is used, and finally destroyed, only by the thread that runs the loop.
template <typename Stream>
class StreamHandle : public std::enable_shared_from_this<StreamHandle<Stream>> {
 public:
  StreamHandle(CallDispatcher& dispatcher, const RequestRouter& router, Stream stream)
      : dispatcher_(dispatcher),
        router_(router),
        stream_(std::make_unique<Stream>(std::move(stream))) {
    if constexpr (std::is_same_v<Stream, StreamWriter>) {
      dispatcher.post_to_loop(
          router, [writer = stream_.get(), delay = std::make_shared<ForkDelay>()](ClientCore&) {
            writer->pin_pool(delay);
          });
    }
  }

  // The stream leaks if its loop is abandoned, or if there is no memory for its cleanup.
  ~StreamHandle() {
    dispatcher_.discard_stream(router_, [stream = stream_.release()] {
      return destroy_stream(std::unique_ptr<Stream>(stream));
    });
  }

  // These two run the coroutine `method` of the stream, which stays alive until it completes.

  template <typename T, typename... Arguments>
  void submit_call(Completion<T> on_done, Task<Result<T>> (Stream::*method)(Arguments...),
                   Arguments... arguments) {
    if (!try_begin_call()) return on_done(make_busy_error());
    dispatcher_.submit_call<T>(bind_call((*stream_.*method)(std::move(arguments)...)),
                               std::move(on_done), &router_);
  }

  template <typename T, typename... Arguments>
  Result<T> run_call(Task<Result<T>> (Stream::*method)(Arguments...), Arguments... arguments) {
    if (!try_begin_call()) return make_busy_error();
    return dispatcher_.run_call<T>(bind_call((*stream_.*method)(std::move(arguments)...)),
                                   &router_);
  }

 private:
  // A call that a closed dispatcher refuses, or that runs out of memory, leaves `is_busy_` set.
  bool try_begin_call() { return !is_busy_.exchange(true) || dispatcher_.is_closed(); }

  static auto make_busy_error() {
    return make_error(ErrorCode::InvalidArgument,
                      "the stream has a call in flight, or has run out of memory");
  }

  template <typename T>
  auto bind_call(Task<Result<T>> task) {
    return [self = this->shared_from_this(), task = std::move(task)](
               ClientCore& core, Callback<Result<T>> on_done) mutable {
      core.get_router().run_task(
          std::move(task),
          [self = std::move(self), on_done = std::move(on_done)](Result<T> result) mutable {
            // The destructor submits a call, which must precede the end of this one.
            std::exchange(self, nullptr)->is_busy_ = false;
            on_done(std::move(result));
          });
    };
  }

  static Task<Result<void>> destroy_stream(std::unique_ptr<Stream> stream) {
    if constexpr (std::is_same_v<Stream, StreamWriter>) co_await stream->abort();
    stream.reset();
    co_return {};
  }

  CallDispatcher& dispatcher_;
  const RequestRouter& router_;
  std::unique_ptr<Stream> stream_;
  std::atomic<bool> is_busy_ = false;
};

class WriterAdapter final : public ObjectWriter {
 public:
  WriterAdapter(CallDispatcher& dispatcher, const RequestRouter& router, StreamWriter writer)
      : handle_(
            std::make_shared<StreamHandle<StreamWriter>>(dispatcher, router, std::move(writer))) {}

  Result<void> write(Bytes data) override {
    return handle_->run_call(&StreamWriter::write, std::move(data));
  }

  void write_async(Bytes data, Completion<void> on_done) override {
    handle_->submit_call(std::move(on_done), &StreamWriter::write, std::move(data));
  }

  Result<Version> finish(FinishOptions options) override {
    return handle_->run_call(&StreamWriter::finish, std::move(options));
  }

  void finish_async(FinishOptions options, Completion<Version> on_done) override {
    handle_->submit_call(std::move(on_done), &StreamWriter::finish, std::move(options));
  }

 private:
  std::shared_ptr<StreamHandle<StreamWriter>> handle_;
};

class ReaderAdapter final : public SeekableReader {
 public:
  ReaderAdapter(CallDispatcher& dispatcher, const RequestRouter& router, StreamReader reader)
      : stat_(reader.get_stat()),
        handle_(
            std::make_shared<StreamHandle<StreamReader>>(dispatcher, router, std::move(reader))) {}

  const ObjectStat& get_stat() const override { return stat_; }

  Result<Bytes> read() override { return handle_->run_call(&StreamReader::read); }

  void read_async(Completion<Bytes> on_done) override {
    handle_->submit_call(std::move(on_done), &StreamReader::read);
  }

  Result<Bytes> read_at(uint64_t position) override {
    return handle_->run_call(&StreamReader::read_at, position);
  }

  void read_at_async(uint64_t position, Completion<Bytes> on_done) override {
    handle_->submit_call(std::move(on_done), &StreamReader::read_at, position);
  }

 private:
  ObjectStat stat_;
  std::shared_ptr<StreamHandle<StreamReader>> handle_;
};

}  // namespace

std::unique_ptr<ObjectWriter> adapt_stream(CallDispatcher& dispatcher, const RequestRouter& router,
                                           StreamWriter writer) {
  return std::make_unique<WriterAdapter>(dispatcher, router, std::move(writer));
}

std::unique_ptr<ObjectReader> adapt_stream(CallDispatcher& dispatcher, const RequestRouter& router,
                                           StreamReader reader) {
  return std::make_unique<ReaderAdapter>(dispatcher, router, std::move(reader));
}

}  // namespace reckon
