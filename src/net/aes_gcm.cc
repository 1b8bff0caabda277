#include "net/aes_gcm.h"

#include <openssl/crypto.h>

#ifdef __x86_64__
#include <intel-ipsec-mb.h>
#else
#include <openssl/evp.h>
#endif

#include "common/assertion.h"

namespace reckon::net {
namespace {

uint8_t* get_bytes(char* text) { return reinterpret_cast<uint8_t*>(text); }
const uint8_t* get_bytes(std::string_view text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}

}  // namespace

#ifdef __x86_64__

namespace {

struct GcmFunctions {
  aes_gcm_pre_t expand_key;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
};

GcmFunctions select_gcm_functions() {
  const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
  IMB_ARCH architecture = IMB_ARCH_NONE;
  if (!manager) throw std::bad_alloc();
  init_mb_mgr_auto(manager.get(), &architecture);
  RECKON_ASSERT(architecture >= IMB_ARCH_SSE,
                "the processor lacks the AES-NI, PCLMULQDQ or SSE4.2 instructions");
  // The AVX code needs fewer carry-less multiplications, which are slow on AMD processors.
  if (architecture == IMB_ARCH_AVX2 && __builtin_cpu_is("amd")) init_mb_mgr_avx(manager.get());
  return {manager->gcm128_pre, manager->gcm128_enc, manager->gcm128_dec};
}

const GcmFunctions& get_gcm_functions() {
  static const GcmFunctions functions = select_gcm_functions();
  return functions;
}

}  // namespace

struct AesGcm::KeySchedule {
  ~KeySchedule() { OPENSSL_cleanse(&keys, sizeof keys); }

  alignas(64) gcm_key_data keys;
};

AesGcm::AesGcm(const Key& key) : schedule_(new KeySchedule) {
  get_gcm_functions().expand_key(key.data(), &schedule_->keys);
}

void AesGcm::encrypt(const Nonce& nonce, std::string_view associated_data,
                     std::span<char> message) {
  uint8_t* const data = get_bytes(message.data());
  const size_t size = message.size() - kTagSize;
  gcm_context_data context;
  get_gcm_functions().encrypt(&schedule_->keys, &context, data, data, size, nonce.data(),
                              get_bytes(associated_data), associated_data.size(), data + size,
                              kTagSize);
}

bool AesGcm::decrypt(const Nonce& nonce, std::string_view associated_data, std::string_view message,
                     char* output) {
  const uint8_t* const data = get_bytes(message);
  const size_t size = message.size() - kTagSize;
  gcm_context_data context;
  std::array<uint8_t, kTagSize> expected_tag;
  get_gcm_functions().decrypt(&schedule_->keys, &context, get_bytes(output), data, size,
                              nonce.data(), get_bytes(associated_data), associated_data.size(),
                              expected_tag.data(), kTagSize);
  return CRYPTO_memcmp(expected_tag.data(), data + size, kTagSize) == 0;
}

#else

struct AesGcm::KeySchedule {
  ~KeySchedule() { EVP_CIPHER_CTX_free(context); }

  // Processes all of `message` but the tag.
  bool transform_message(bool is_encryption, const Nonce& nonce, std::string_view associated_data,
                         std::string_view message, char* output) {
    return EVP_CipherInit_ex2(context, nullptr, nullptr, nonce.data(), is_encryption, nullptr) ==
               1 &&
           EVP_CipherUpdate(context, nullptr, &output_size, get_bytes(associated_data),
                            associated_data.size()) == 1 &&
           EVP_CipherUpdate(context, get_bytes(output), &output_size, get_bytes(message),
                            message.size() - kTagSize) == 1;
  }

  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
  int output_size = 0;
};

AesGcm::AesGcm(const Key& key) : schedule_(new KeySchedule) {
  RECKON_ASSERT(EVP_EncryptInit_ex2(schedule_->context, EVP_aes_128_gcm(), key.data(), nullptr,
                                    nullptr) == 1);
}

void AesGcm::encrypt(const Nonce& nonce, std::string_view associated_data,
                     std::span<char> message) {
  EVP_CIPHER_CTX* const context = schedule_->context;
  RECKON_ASSERT(schedule_->transform_message(true, nonce, associated_data,
                                             {message.data(), message.size()}, message.data()) &&
                EVP_CipherFinal_ex(context, nullptr, &schedule_->output_size) == 1 &&
                EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagSize,
                                    message.last(kTagSize).data()) == 1);
}

bool AesGcm::decrypt(const Nonce& nonce, std::string_view associated_data, std::string_view message,
                     char* output) {
  EVP_CIPHER_CTX* const context = schedule_->context;
  char* const tag = const_cast<char*>(&message[message.size() - kTagSize]);
  return schedule_->transform_message(false, nonce, associated_data, message, output) &&
         EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagSize, tag) == 1 &&
         EVP_CipherFinal_ex(context, nullptr, &schedule_->output_size) == 1;
}

#endif

void AesGcm::Deleter::operator()(KeySchedule* schedule) const { delete schedule; }

}  // namespace reckon::net
