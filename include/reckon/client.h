#pragma once

#include <memory>

#include "reckon/streams.h"
#include "reckon/types.h"

namespace reckon {

struct ClientOptions {
  // Threads that run completions, and the network I/O of asynchronous calls and streams. It also
  // multiplies the limit on the threads that transfer large objects. Each starts on first use.
  size_t thread_count = 1;
  // The most event loops, up to 32, that concurrent blocking calls use at a high throughput. A
  // blocked caller runs its loop whenever no other thread does, which saves two thread switches.
  // With 0 there is one loop, which only the threads above run.
  size_t max_direct_call_count = 32;
  // With this many asynchronous calls in flight, the completion of another one runs
  // inside the call, with Unavailable.
  size_t max_pending_call_count = 65'536;
  // If set, a blocking call runs this on the caller's thread every 100 ms. If it returns true, the
  // call stops waiting and fails with OutcomeUnknown. If other calls or streams use the client, its
  // request continues in the background. An interrupted stream must be destroyed.
  std::function<bool()> is_interrupted;
};

// A connection to a cluster. Thread-safe: all threads share one map, ticket and retry budget.
// Each event loop has at most two connections to each node.
//
// A call retries by itself until its timeout. A mutation that fails with OutcomeUnknown may have
// been applied, or may still be, at most once. After any other error it has had no effect.
class Client {
 public:
  // Reads the configuration file. The first call contacts the cluster.
  static Result<std::unique_ptr<Client>> open(const std::string& config_path,
                                              ClientOptions options = {});
  // Waits for the asynchronous calls in flight, so a completion must not destroy the client.
  ~Client();

  // Fails the calls in flight without waiting for their timeouts, and returns when they have
  // completed. Later calls fail with Unavailable. A completion must not call this.
  void close();

  // Objects. A key has 1 to 1,024 bytes.

  Result<Version> put(std::string_view pool, std::string_view key, Bytes data,
                      PutOptions options = {});
  Result<Object> get(std::string_view pool, std::string_view key, GetOptions options = {});
  Result<ObjectStat> stat(std::string_view pool, std::string_view key, StatOptions options = {});
  // Fails with NotFound if the key is absent.
  Result<Version> remove(std::string_view pool, std::string_view key, RemoveOptions options = {});
  // A page reflects every write that was acknowledged before the call.
  Result<ListPage> list(std::string_view pool, ListOptions options = {});

  // Streams.

  // Never blocks.
  std::unique_ptr<ObjectWriter> open_writer(std::string_view pool, std::string_view key,
                                            PutOptions options = {});
  Result<std::unique_ptr<ObjectReader>> open_reader(std::string_view pool, std::string_view key,
                                                    GetOptions options = {});

  // Multipart uploads. One that receives no data for more than 7 days may be aborted. A call for
  // an upload that was completed or aborted fails with NotFound. Only a repetition of the call that
  // closed it, with the same arguments and within 14 days, gets that call's result instead.

  Result<MultipartUpload> create_upload(std::string_view pool, std::string_view key,
                                        CreateUploadOptions options = {});
  // Never blocks. `part_number` is from 1 to kMaxPartNumber. Finishing the writer replaces any
  // earlier part with that number. A part has a tag but no metadata.
  std::unique_ptr<ObjectWriter> open_part_writer(MultipartUpload upload, uint32_t part_number,
                                                 RequestOptions options = {});
  // Sorted by number.
  Result<std::vector<ListedPart>> list_parts(MultipartUpload upload, RequestOptions options = {});
  // Returns the open uploads whose keys start with `prefix`, sorted by key and creation time.
  Result<std::vector<ListedUpload>> list_uploads(std::string_view pool, std::string_view prefix,
                                                 RequestOptions options = {});
  // Atomically makes `parts`, in ascending order, the content of the object, without copying them.
  // A missing part or a different tag gives InvalidArgument. `options.metadata` is added to the
  // upload's. After any error but OutcomeUnknown and NotFound, the upload stays open.
  Result<Version> complete_upload(MultipartUpload upload, std::vector<SelectedPart> parts,
                                  PutOptions options = {});
  Result<void> abort_upload(MultipartUpload upload, RequestOptions options = {});

  // The cluster map.

  // These first fetch the map from a storage node.
  Result<ObjectLocation> locate(std::string_view pool, std::string_view key,
                                RequestOptions options = {});
  Result<std::vector<std::string>> list_pools(RequestOptions options = {});
  // Returns the highest epoch that a completed call has seen, or 0 before the first.
  uint64_t get_epoch() const;

  // The same calls, asynchronous. Calls in flight together take effect in any order.

  void put_async(std::string_view pool, std::string_view key, Bytes data, PutOptions options,
                 Completion<Version> on_done);
  void get_async(std::string_view pool, std::string_view key, GetOptions options,
                 Completion<Object> on_done);
  void stat_async(std::string_view pool, std::string_view key, StatOptions options,
                  Completion<ObjectStat> on_done);
  void remove_async(std::string_view pool, std::string_view key, RemoveOptions options,
                    Completion<Version> on_done);
  void list_async(std::string_view pool, ListOptions options, Completion<ListPage> on_done);
  void open_reader_async(std::string_view pool, std::string_view key, GetOptions options,
                         Completion<std::unique_ptr<ObjectReader>> on_done);
  void create_upload_async(std::string_view pool, std::string_view key, CreateUploadOptions options,
                           Completion<MultipartUpload> on_done);
  void list_parts_async(MultipartUpload upload, RequestOptions options,
                        Completion<std::vector<ListedPart>> on_done);
  void list_uploads_async(std::string_view pool, std::string_view prefix, RequestOptions options,
                          Completion<std::vector<ListedUpload>> on_done);
  void complete_upload_async(MultipartUpload upload, std::vector<SelectedPart> parts,
                             PutOptions options, Completion<Version> on_done);
  void abort_upload_async(MultipartUpload upload, RequestOptions options, Completion<void> on_done);
  void list_pools_async(RequestOptions options, Completion<std::vector<std::string>> on_done);

 private:
  explicit Client(std::unique_ptr<class DispatcherPool> dispatchers);

  std::unique_ptr<DispatcherPool> dispatchers_;
};

}  // namespace reckon
