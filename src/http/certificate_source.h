#pragma once

#include <array>
#include <filesystem>
#include <mutex>

#include "http/client_socket.h"

namespace reckon {

// The TLS context of a server whose certificate files may be replaced while it runs.
class CertificateSource {
 public:
  // With two empty paths, there is no context.
  CertificateSource(std::string certificate_path, std::string private_key_path)
      : certificate_path_(std::move(certificate_path)),
        private_key_path_(std::move(private_key_path)) {}

  // Loads the files if they have changed since the last success. A failure keeps the previous
  // context. Only one thread may call it.
  Result<void> load_changed_files();

  // Thread-safe.
  std::shared_ptr<SSL_CTX> get_context() const;

 private:
  const std::string certificate_path_;
  const std::string private_key_path_;
  std::optional<std::array<std::filesystem::file_time_type, 2>> modification_times_;
  bool has_failed_ = false;
  mutable std::mutex mutex_;
  std::shared_ptr<SSL_CTX> context_;
};

}  // namespace reckon
