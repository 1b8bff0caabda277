#include "reckon/client.h"

#include "client/key_lister.h"
#include "client/map_queries.h"
#include "client/multipart.h"
#include "client/pool_name.h"
#include "sdk/dispatcher_pool.h"
#include "sdk/stream_adapters.h"

namespace reckon {
namespace {

// Returns an argument in a form that outlives the call.
template <typename T>
auto own_argument(T& argument) {
  if constexpr (std::is_same_v<T, std::string_view>) {
    return std::string(argument);
  } else {
    return std::move(argument);
  }
}

// Like own_argument(), for the first argument of a call, which names its pool if it has one.
template <typename T>
auto own_target(T target) {
  if constexpr (std::is_same_v<T, std::string_view>) {
    return quote_pool_name(target);
  } else {
    if constexpr (requires { target.pool; }) target.pool = quote_pool_name(target.pool);
    return target;
  }
}

// Makes a call for CallDispatcher from a method of ClientCore, or from a coroutine whose first
// parameter is a RequestRouter.
template <typename Function, typename Target, typename... Arguments>
auto bind_call(Function function, Target target, Arguments... arguments) {
  return [function, target = own_target(std::move(target)),
          ... arguments = own_argument(arguments)](ClientCore& core, auto on_done) mutable {
    if constexpr (std::is_member_function_pointer_v<Function>) {
      (core.*function)(std::move(target), std::move(arguments)..., std::move(on_done));
    } else {
      RequestRouter& router = core.get_router();
      router.run_task(function(router, std::move(target), std::move(arguments)...),
                      std::move(on_done));
    }
  };
}

template <typename T, typename... Arguments>
Result<T> run_call(DispatcherPool& dispatchers, Arguments... arguments) {
  return dispatchers.get_first_dispatcher().run_call<T>(bind_call(std::move(arguments)...));
}

template <typename T, typename... Arguments>
void submit_call(DispatcherPool& dispatchers, Completion<T> on_done, Arguments... arguments) {
  dispatchers.get_first_dispatcher().submit_bounded_call<T>(bind_call(std::move(arguments)...),
                                                            std::move(on_done));
}

ObjectPath make_path(std::string_view pool, std::string_view key) {
  return {std::string(pool), std::string(key)};
}

Task<Result<std::unique_ptr<ObjectReader>>> open_adapted_reader(RequestRouter& router,
                                                                CallDispatcher* dispatcher,
                                                                ObjectPath path,
                                                                GetOptions options) {
  Result<StreamReader> reader = co_await StreamReader::open(router, std::move(path), options);
  if (!reader) co_return forward_error(reader);
  dispatcher->add_stream();
  co_return adapt_stream(*dispatcher, router, std::move(*reader));
}

}  // namespace

Result<std::unique_ptr<Client>> Client::open(const std::string& config_path,
                                             ClientOptions options) {
  if (options.thread_count == 0) {
    return make_error(ErrorCode::InvalidArgument, "thread_count must be at least 1");
  }
  Result<ClientConfig> config = load_client_config(config_path);
  RECKON_RETURN_IF_ERROR(config);
  return std::unique_ptr<Client>(new Client(std::make_unique<DispatcherPool>(*config, options)));
}

Client::Client(std::unique_ptr<DispatcherPool> dispatchers)
    : dispatchers_(std::move(dispatchers)) {}

Client::~Client() = default;

void Client::close() { dispatchers_->close(); }

uint64_t Client::get_epoch() const { return dispatchers_->get_epoch(); }

Result<Version> Client::put(std::string_view pool, std::string_view key, Bytes data,
                            PutOptions options) {
  const size_t size_bytes = data.size();
  return dispatchers_->run_object_call<Version>(
      bind_call(&ClientCore::put, pool, key, std::move(data), std::move(options)), size_bytes);
}

void Client::put_async(std::string_view pool, std::string_view key, Bytes data, PutOptions options,
                       Completion<Version> on_done) {
  submit_call(*dispatchers_, std::move(on_done), &ClientCore::put, pool, key, std::move(data),
              std::move(options));
}

Result<Object> Client::get(std::string_view pool, std::string_view key, GetOptions options) {
  return dispatchers_->run_object_call<Object>(bind_call(&ClientCore::get, pool, key, options));
}

void Client::get_async(std::string_view pool, std::string_view key, GetOptions options,
                       Completion<Object> on_done) {
  submit_call(*dispatchers_, std::move(on_done), &ClientCore::get, pool, key, options);
}

Result<ObjectStat> Client::stat(std::string_view pool, std::string_view key, StatOptions options) {
  return dispatchers_->run_object_call<ObjectStat>(
      bind_call(&ClientCore::stat, pool, key, options));
}

void Client::stat_async(std::string_view pool, std::string_view key, StatOptions options,
                        Completion<ObjectStat> on_done) {
  submit_call(*dispatchers_, std::move(on_done), &ClientCore::stat, pool, key, options);
}

Result<Version> Client::remove(std::string_view pool, std::string_view key, RemoveOptions options) {
  return dispatchers_->run_object_call<Version>(bind_call(&ClientCore::remove, pool, key, options));
}

void Client::remove_async(std::string_view pool, std::string_view key, RemoveOptions options,
                          Completion<Version> on_done) {
  submit_call(*dispatchers_, std::move(on_done), &ClientCore::remove, pool, key, options);
}

Result<ListPage> Client::list(std::string_view pool, ListOptions options) {
  return run_call<ListPage>(*dispatchers_, list_objects, pool, std::move(options));
}

void Client::list_async(std::string_view pool, ListOptions options, Completion<ListPage> on_done) {
  submit_call(*dispatchers_, std::move(on_done), list_objects, pool, std::move(options));
}

Result<MultipartUpload> Client::create_upload(std::string_view pool, std::string_view key,
                                              CreateUploadOptions options) {
  return run_call<MultipartUpload>(*dispatchers_, reckon::create_upload, make_path(pool, key),
                                   std::move(options));
}

void Client::create_upload_async(std::string_view pool, std::string_view key,
                                 CreateUploadOptions options, Completion<MultipartUpload> on_done) {
  submit_call(*dispatchers_, std::move(on_done), reckon::create_upload, make_path(pool, key),
              std::move(options));
}

Result<std::vector<ListedPart>> Client::list_parts(MultipartUpload upload, RequestOptions options) {
  return run_call<std::vector<ListedPart>>(*dispatchers_, reckon::list_parts, std::move(upload),
                                           options.timeout);
}

void Client::list_parts_async(MultipartUpload upload, RequestOptions options,
                              Completion<std::vector<ListedPart>> on_done) {
  submit_call(*dispatchers_, std::move(on_done), reckon::list_parts, std::move(upload),
              options.timeout);
}

Result<std::vector<ListedUpload>> Client::list_uploads(std::string_view pool,
                                                       std::string_view prefix,
                                                       RequestOptions options) {
  return run_call<std::vector<ListedUpload>>(*dispatchers_, reckon::list_uploads, pool, prefix,
                                             options.timeout);
}

void Client::list_uploads_async(std::string_view pool, std::string_view prefix,
                                RequestOptions options,
                                Completion<std::vector<ListedUpload>> on_done) {
  submit_call(*dispatchers_, std::move(on_done), reckon::list_uploads, pool, prefix,
              options.timeout);
}

Result<Version> Client::complete_upload(MultipartUpload upload, std::vector<SelectedPart> parts,
                                        PutOptions options) {
  return run_call<Version>(*dispatchers_, reckon::complete_upload, std::move(upload),
                           std::move(parts), std::move(options));
}

void Client::complete_upload_async(MultipartUpload upload, std::vector<SelectedPart> parts,
                                   PutOptions options, Completion<Version> on_done) {
  submit_call(*dispatchers_, std::move(on_done), reckon::complete_upload, std::move(upload),
              std::move(parts), std::move(options));
}

Result<void> Client::abort_upload(MultipartUpload upload, RequestOptions options) {
  return run_call<void>(*dispatchers_, reckon::abort_upload, std::move(upload), options.timeout);
}

void Client::abort_upload_async(MultipartUpload upload, RequestOptions options,
                                Completion<void> on_done) {
  submit_call(*dispatchers_, std::move(on_done), reckon::abort_upload, std::move(upload),
              options.timeout);
}

Result<std::vector<std::string>> Client::list_pools(RequestOptions options) {
  return run_call<std::vector<std::string>>(*dispatchers_, list_pool_names, options.timeout);
}

void Client::list_pools_async(RequestOptions options,
                              Completion<std::vector<std::string>> on_done) {
  submit_call(*dispatchers_, std::move(on_done), list_pool_names, options.timeout);
}

Result<ObjectLocation> Client::locate(std::string_view pool, std::string_view key,
                                      RequestOptions options) {
  return run_call<ObjectLocation>(*dispatchers_, locate_object, pool, key, options.timeout);
}

std::unique_ptr<ObjectWriter> Client::open_writer(std::string_view pool, std::string_view key,
                                                  PutOptions options) {
  CallDispatcher& dispatcher = dispatchers_->get_first_dispatcher();
  RequestRouter& router = dispatcher.add_stream();
  return adapt_stream(dispatcher, router,
                      StreamWriter(router, own_target(make_path(pool, key)), std::move(options)));
}

std::unique_ptr<ObjectWriter> Client::open_part_writer(MultipartUpload upload, uint32_t part_number,
                                                       RequestOptions options) {
  CallDispatcher& dispatcher = dispatchers_->get_first_dispatcher();
  RequestRouter& router = dispatcher.add_stream();
  return adapt_stream(
      dispatcher, router,
      StreamWriter(router, own_target(std::move(upload)), part_number, options.timeout));
}

Result<std::unique_ptr<ObjectReader>> Client::open_reader(std::string_view pool,
                                                          std::string_view key,
                                                          GetOptions options) {
  dispatchers_->get_first_dispatcher().require_background_thread();
  return run_call<std::unique_ptr<ObjectReader>>(*dispatchers_, open_adapted_reader,
                                                 &dispatchers_->get_first_dispatcher(),
                                                 make_path(pool, key), options);
}

void Client::open_reader_async(std::string_view pool, std::string_view key, GetOptions options,
                               Completion<std::unique_ptr<ObjectReader>> on_done) {
  submit_call(*dispatchers_, std::move(on_done), open_adapted_reader,
              &dispatchers_->get_first_dispatcher(), make_path(pool, key), options);
}

}  // namespace reckon
