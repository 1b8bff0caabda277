#include "http/certificate_source.h"

#include <spdlog/spdlog.h>

#include "common/result.h"

namespace reckon {

Result<void> CertificateSource::load_changed_files() {
  if (certificate_path_.empty() && private_key_path_.empty()) return {};
  // load_tls_context() reports a missing file.
  std::error_code ignored;
  const std::array times{std::filesystem::last_write_time(certificate_path_, ignored),
                         std::filesystem::last_write_time(private_key_path_, ignored)};
  if (std::exchange(modification_times_, times) == times) return {};

  Result<TlsContext> context = load_tls_context(certificate_path_, private_key_path_);
  RECKON_RETURN_IF_ERROR(context);
  spdlog::info("loaded certificate={:?}", certificate_path_);
  const std::lock_guard lock(mutex_);
  context_ = std::move(*context);
  return {};
}

std::shared_ptr<SSL_CTX> CertificateSource::get_context() const {
  const std::lock_guard lock(mutex_);
  return context_;
}

}  // namespace reckon
