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
  const bool have_changed = std::exchange(modification_times_, times) != times;
  // A failure may be transient, such as a lack of descriptors, but is reported only once.
  if (!have_changed && !has_failed_) return {};

  Result<TlsContext> context = load_tls_context(certificate_path_, private_key_path_);
  has_failed_ = !context;
  if (has_failed_) return have_changed ? forward_error(context) : Result<void>();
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
