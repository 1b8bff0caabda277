#include "client_handle.h"

#include <set>

#include "conversion.h"
#include "gil.h"

namespace reckon::python {
namespace {

// Guarded by the GIL.
std::set<const ClientHandle*> open_handles;

// Returns whether a handler raised an exception, which stays set. Python runs signal handlers only
// on the main thread.
bool run_signal_handlers() {
  if (::gettid() != ::getpid()) return false;
  const py::gil_scoped_acquire acquire;
  return PyErr_CheckSignals() != 0;
}

}  // namespace

ClientHandle::ClientHandle(const std::string& config_path, size_t thread_count)
    : process_id_(::getpid()) {
  Result<std::unique_ptr<Client>> client = Client::open(
      config_path, {.thread_count = thread_count, .is_interrupted = run_signal_handlers});
  if (!client) raise_error(client.error());
  client_ = std::move(*client);
  open_handles.insert(this);
}

ClientHandle::~ClientHandle() {
  close();
  open_handles.erase(this);
  if (is_inherited()) std::ignore = client_.release();
}

bool ClientHandle::is_inherited() const { return ::getpid() != process_id_; }

void ClientHandle::close() const {
  if (is_inherited()) return;
  const GilRelease release;
  client_->close();
}

void ClientHandle::close_remaining_clients() {
  for (const ClientHandle* handle : open_handles) {
    if (!handle->is_inherited()) handle->client_->close();
  }
}

}  // namespace reckon::python
