#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "common/result.h"
#include "common/units.h"
#include "net/aes_gcm.h"
#include "net/secret.h"

namespace reckon::net {

// An application traffic secret of TLS_AES_128_GCM_SHA256.
using TrafficSecret = Secret<32>;

// The records of a TLS 1.3 connection after its handshake (RFC 8446 sections 5.2 to 5.5, 4.6.3,
// 6, 7.2 and 7.3). It replaces GnuTLS's record layer, which costs more time and memory
// (journal/tls-record-layer.md). Performs no I/O. encrypt() and decrypt() may run concurrently.
class TlsRecordLayer {
 public:
  static constexpr size_t kMaxContentSize = 16 * kKiB;
  // In decrypt(). A key update costs three key derivations for 27 bytes of input.
  static constexpr size_t kMaxKeyUpdatesPerCall = 8;

  // No record may have been protected under either secret.
  TlsRecordLayer(const TrafficSecret& send_secret, const TrafficSecret& receive_secret)
      : send_key_(send_secret), receive_key_(receive_secret) {}

  // Appends records to `output`, with the concatenation of several plaintexts as their content.
  class Writer {
   public:
    Writer(TlsRecordLayer& records, std::string& output) : records_(records), output_(output) {}

    void append_plaintext(std::string_view plaintext);
    // Must follow the last plaintext. Until then, `output` ends with unencrypted content.
    void finish_record();

   private:
    TlsRecordLayer& records_;
    std::string& output_;
    // That of the unfinished record.
    size_t content_size_ = 0;
  };

  // Appends records to `output`.
  void encrypt(std::string_view plaintext, std::string& output);

  // Consumes all of `ciphertext`, which is untrusted, and returns the count of bytes decrypted into
  // `plaintext`, which must be larger by kMaxContentSize. After an error the connection must close.
  Result<size_t> decrypt(std::string_view ciphertext, std::span<char> plaintext);

  // After an error from decrypt(), appends the alert that tells the peer the cause, unless the
  // error was an alert from the peer.
  void append_alert(std::string& output);

  // Makes the next encrypt() switch to a new key, which also happens periodically.
  void schedule_key_update() { is_key_update_due_ = true; }

 private:
  enum class ContentType : char { Alert = 21, Handshake = 22, ApplicationData = 23 };
  enum class Alert : char { UnexpectedMessage = 10, BadRecordMac = 20, RecordOverflow = 22 };

  struct TrafficKey {
    explicit TrafficKey(const TrafficSecret& traffic_secret);
    TrafficKey derive_successor() const;
    // Returns a different nonce for each call.
    AesGcm::Nonce take_nonce();

    TrafficSecret secret;
    AesGcm cipher;
    Secret<sizeof(AesGcm::Nonce)> initialization_vector;
    uint64_t record_count = 0;
  };

  void update_send_key_if_due(std::string& output);
  // `output` ends with room for a header and `content_size` bytes of content.
  void seal_record(ContentType type, size_t content_size, std::string& output);
  void append_record(ContentType type, std::string_view content, std::string& output);
  tl::unexpected<Error> fail_with_alert(Alert alert, std::string_view cause);
  // Returns the size of the record that `input` starts with, or that of a header if `input` is
  // shorter.
  Result<size_t> parse_record_size(std::string_view input);
  // Returns the next whole record, or an empty one after buffering the rest of `ciphertext`.
  Result<std::string_view> take_record(std::string_view& ciphertext);
  // Returns the count of application bytes written to `output`.
  Result<size_t> decrypt_record(std::string_view record, char* output);
  Result<void> handle_control_message(ContentType type, std::string_view content);

  TrafficKey send_key_;
  TrafficKey receive_key_;
  std::atomic<bool> is_key_update_due_ = false;
  uint8_t call_key_update_count_ = 0;
  std::optional<Alert> unsent_alert_;
  // A record that arrives in several parts. Owns no memory otherwise.
  std::string partial_record_;
};

}  // namespace reckon::net
