#pragma once

#include "reckon/client.h"

namespace reckon::python {

// Owns a Client through signals, fork() and interpreter exit. Every method, and the destructor,
// needs the GIL.
class ClientHandle {
 public:
  // Raises a Python exception if the configuration is invalid.
  ClientHandle(const std::string& config_path, size_t thread_count);
  ClientHandle(const ClientHandle&) = delete;
  ~ClientHandle();

  Client& get_client() const { return *client_; }

  // Whether a parent process opened the client. It then shares its sockets with that process and
  // has no threads, so it and its streams may be neither used nor destroyed.
  bool is_inherited() const;

  void close() const;

  // For Py_AtExit(), without the GIL. Ends the calls of the clients that outlive the interpreter,
  // before exit() destroys the libraries that those calls use.
  static void close_remaining_clients();

 private:
  std::unique_ptr<Client> client_;
  pid_t process_id_;
};

// Owns an ObjectReader or ObjectWriter, and keeps its client alive.
template <typename Stream>
struct StreamHandle {
  ~StreamHandle() {
    if (client->is_inherited()) std::ignore = stream.release();
  }

  std::shared_ptr<ClientHandle> client;
  std::unique_ptr<Stream> stream;
};

}  // namespace reckon::python
