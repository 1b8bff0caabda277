#pragma once

#include "client_handle.h"
#include "completion_queue.h"
#include "conversion.h"
#include "gil.h"

namespace reckon::python {

// One call of a client or stream with its arguments, for the blocking and the asyncio interface
// alike. Use either run(), or start() and then take_result(), once. Needs the GIL.
class Call {
 public:
  virtual ~Call() = default;

  // Blocks without the GIL.
  virtual py::object run() = 0;
  // Pushes `call_id` to `queue` when the result is ready. The call may be destroyed before that.
  virtual void start(std::shared_ptr<CompletionQueue> queue, uint64_t call_id) = 0;
  virtual py::object take_result() = 0;
};

// `Invoke` blocks if it gets no argument, and is asynchronous if it gets a Completion<T>.
template <typename T, typename Invoke, typename Convert>
class BoundCall final : public Call {
 public:
  BoundCall(std::shared_ptr<const void> owner, Invoke invoke, Convert convert)
      : owner_(std::move(owner)), invoke_(std::move(invoke)), convert_(std::move(convert)) {}

  py::object run() override {
    {
      const GilRelease release;
      *result_ = invoke_();
    }
    return take_result();
  }

  void start(std::shared_ptr<CompletionQueue> queue, uint64_t call_id) override {
    queue->reserve_call_id();
    invoke_([result = result_, queue = std::move(queue), call_id](Result<T> value) {
      *result = std::move(value);
      queue->push_call_id(call_id);
    });
  }

  py::object take_result() override {
    Result<T> result = std::move(*result_);
    if (!result) raise_error(result.error());
    return *std::move(result).map(convert_);
  }

 private:
  // Declared first, because a stream in `result_` must be destroyed before its client.
  std::shared_ptr<const void> owner_;
  Invoke invoke_;
  Convert convert_;
  std::shared_ptr<Result<T>> result_ = std::make_shared<Result<T>>();
};

inline Client& get_target(const ClientHandle& handle) { return handle.get_client(); }

template <typename Stream>
Stream& get_target(const StreamHandle<Stream>& handle) {
  if (handle.client->is_inherited()) {
    raise_error({ErrorCode::InvalidArgument, "the stream was opened before fork(); open another"});
  }
  return *handle.stream;
}

// Binds `arguments` to the two forms of a method of the client or stream in `handle`. `convert`
// turns its value into a Python object.
template <typename Handle, typename T, typename Target, typename... Parameters,
          typename AsyncMethod, typename Convert, typename... Arguments>
std::unique_ptr<Call> bind_call(const std::shared_ptr<Handle>& handle,
                                Result<T> (Target::*blocking_method)(Parameters...),
                                AsyncMethod async_method, Convert convert, Arguments... arguments) {
  auto invoke = [=, target = &get_target(*handle),
                 ... arguments = std::move(arguments)](auto... on_done) mutable {
    if constexpr (sizeof...(on_done) == 0) {
      return (target->*blocking_method)(std::move(arguments)...);
    } else {
      (target->*async_method)(std::move(arguments)..., std::move(on_done)...);
    }
  };
  return std::make_unique<BoundCall<T, decltype(invoke), Convert>>(handle, std::move(invoke),
                                                                   std::move(convert));
}

}  // namespace reckon::python
