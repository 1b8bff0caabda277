#pragma once

#include <functional>
#include <memory>

#include "reckon/error.h"
#include "reckon/types.h"

namespace reckon {

// A connection to a cluster. Thread-safe.
class Client {
 public:
  // Runs on the client's own thread, and must not block.
  template <typename T>
  using Completion = std::function<void(Result<T>)>;

  static Result<std::unique_ptr<Client>> open(const std::string& config_path);

  Result<Version> put(std::string_view pool, std::string_view key, Bytes data,
                      PutOptions options = {});
  Result<Object> get(std::string_view pool, std::string_view key, GetOptions options = {});
  Result<ObjectStat> stat(std::string_view pool, std::string_view key, StatOptions options = {});
  Result<Version> remove(std::string_view pool, std::string_view key, RemoveOptions options = {});

  void put_async(std::string_view pool, std::string_view key, Bytes data, PutOptions options,
                 Completion<Version> on_done);
  void get_async(std::string_view pool, std::string_view key, GetOptions options,
                 Completion<Object> on_done);
  void stat_async(std::string_view pool, std::string_view key, StatOptions options,
                  Completion<ObjectStat> on_done);
  void remove_async(std::string_view pool, std::string_view key, RemoveOptions options,
                    Completion<Version> on_done);

  uint64_t get_epoch() const;
};

}  // namespace reckon
