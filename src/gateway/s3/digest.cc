#include "gateway/s3/digest.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <boost/endian/conversion.hpp>

#include "common/assertion.h"
#include "gateway/s3/md5.h"
#include "gateway/s3/reflected_crc.h"
#include "http/openssl_pointer.h"

namespace reckon::gateway {
namespace {

void check_status(int status) { RECKON_ASSERT(status == 1, "OpenSSL cannot compute a digest"); }

class OpenSslHasher final : public Hasher {
 public:
  explicit OpenSslHasher(const EVP_MD* algorithm) {
    check_status(EVP_DigestInit_ex(context_.get(), algorithm, nullptr));
  }

  void add_data(std::string_view data) override {
    check_status(EVP_DigestUpdate(context_.get(), data.data(), data.size()));
  }

  std::string finish_digest() override {
    uint8_t digest[EVP_MAX_MD_SIZE];
    unsigned size = 0;
    check_status(EVP_DigestFinal_ex(context_.get(), digest, &size));
    return {reinterpret_cast<char*>(digest), size};
  }

 private:
  OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free> context_{EVP_MD_CTX_new()};
};

std::string encode_crc(auto crc) {
  boost::endian::native_to_big_inplace(crc);
  return {reinterpret_cast<const char*>(&crc), sizeof crc};
}

template <typename Crc>
class CrcHasher final : public Hasher {
 public:
  void add_data(std::string_view data) override { crc_ = Crc::extend_crc(crc_, data); }
  bool is_slow() const override { return std::is_same_v<Crc, Crc64Nvme>; }

  std::string finish_digest() override { return encode_crc(crc_); }

 private:
  Crc::Value crc_ = 0;
};

template <typename Crc>
std::string combine_encoded_crcs(std::string_view first_crc, std::string_view second_crc,
                                 uint64_t second_size) {
  using Value = Crc::Value;
  const auto decode_crc = [](std::string_view bytes) {
    RECKON_ASSERT(bytes.size() == sizeof(Value));
    return boost::endian::endian_load<Value, sizeof(Value), boost::endian::order::big>(
        reinterpret_cast<const unsigned char*>(bytes.data()));
  };
  return encode_crc(Crc::combine_crcs(decode_crc(first_crc), decode_crc(second_crc), second_size));
}

OpenSslPointer<EVP_MD, EVP_MD_free> fetch_algorithm(const char* name) {
  return OpenSslPointer<EVP_MD, EVP_MD_free>(EVP_MD_fetch(nullptr, name, nullptr));
}

auto create_hmac_context() {
  const OpenSslPointer<EVP_MAC, EVP_MAC_free> hmac(EVP_MAC_fetch(nullptr, "HMAC", nullptr));
  OpenSslPointer<EVP_MAC_CTX, EVP_MAC_CTX_free> context(EVP_MAC_CTX_new(hmac.get()));
  char digest_name[] = "SHA256";
  const OSSL_PARAM parameters[] = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name, 0),
      OSSL_PARAM_construct_end()};
  check_status(EVP_MAC_CTX_set_params(context.get(), parameters));
  return context;
}

}  // namespace

std::unique_ptr<Hasher> Hasher::create(std::string_view algorithm) {
  // Fetching an algorithm takes a process-wide lock, so it is done once.
  static const auto sha1 = fetch_algorithm("SHA1");
  static const auto sha256 = fetch_algorithm("SHA256");
  if (algorithm == "md5") return std::make_unique<Md5Hasher>();
  if (algorithm == "sha1") return std::make_unique<OpenSslHasher>(sha1.get());
  if (algorithm == "sha256") return std::make_unique<OpenSslHasher>(sha256.get());
  if (algorithm == "crc32") return std::make_unique<CrcHasher<Crc32>>();
  if (algorithm == "crc32c") return std::make_unique<CrcHasher<Crc32c>>();
  if (algorithm == "crc64nvme") return std::make_unique<CrcHasher<Crc64Nvme>>();
  return nullptr;
}

std::string compute_digest(std::string_view algorithm, std::string_view data) {
  const std::unique_ptr<Hasher> hasher = Hasher::create(algorithm);
  hasher->add_data(data);
  return hasher->finish_digest();
}

std::string combine_crcs(std::string_view algorithm, std::string_view first_crc,
                         std::string_view second_crc, uint64_t second_size) {
  auto* combine = combine_encoded_crcs<Crc64Nvme>;
  if (algorithm == "crc32") combine = combine_encoded_crcs<Crc32>;
  if (algorithm == "crc32c") combine = combine_encoded_crcs<Crc32c>;
  return combine(first_crc, second_crc, second_size);
}

std::string compute_hmac_sha256(std::string_view key, std::string_view data) {
  static thread_local const auto context = create_hmac_context();
  uint8_t digest[EVP_MAX_MD_SIZE];
  size_t size = 0;
  check_status(EVP_MAC_init(context.get(), reinterpret_cast<const uint8_t*>(key.data()), key.size(),
                            nullptr));
  check_status(
      EVP_MAC_update(context.get(), reinterpret_cast<const uint8_t*>(data.data()), data.size()));
  check_status(EVP_MAC_final(context.get(), digest, &size, sizeof digest));
  return {reinterpret_cast<char*>(digest), size};
}

bool are_signatures_equal(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace reckon::gateway
