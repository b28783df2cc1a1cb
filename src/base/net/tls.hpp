// TLS 1.3 with Ed25519 keys, as a SecureSession.
#pragma once

#include <openssl/types.h>

#include <memory>

#include "net/secure_session.hpp"

namespace tuvalo::net {

// An Ed25519 signature. `message` must start with a prefix that no certificate or handshake has.
FixedBytes<64> sign_with_tls_key(const TlsIdentity& identity, ByteView message);

// The settings and the certificate that sessions share.
class TlsContext {
 public:
  static TlsContext make_server(const TlsIdentity& identity, bool is_client_key_required);
  static TlsContext make_client(const std::optional<TlsIdentity>& identity);

  bool is_server() const { return is_server_; }

 private:
  friend class TlsSession;
  explicit TlsContext(const std::optional<TlsIdentity>& identity);

  std::shared_ptr<SSL_CTX> context_;
  bool is_server_ = false;
};

class TlsSession final : public SecureSession {
 public:
  // The handshake fails unless the peer's certificate, if it shows one, passes `check_peer`.
  TlsSession(const TlsContext& context, CertificateCheck check_peer);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession() override;

  [[nodiscard]] Result<bool> continue_handshake(ByteView& input, Bytes& output) override;
  const std::optional<TlsCertificate>& get_peer_certificate() const override { return peer_certificate_; }
  ChannelBinding export_channel_binding() const override;
  size_t decrypt(ByteView input, MutableByteView plaintext, std::optional<CloseCause>& end) override;
  [[nodiscard]] Result<> encrypt(ByteView plaintext, Bytes& output) override;
  void write_close_notify(Bytes& output) override;

  // RFC 8446, section 5.5, allows about 2^24 records under one AES-GCM key, and OpenSSL 3.0 does not count them.
  static constexpr uint64_t max_records_per_key = uint64_t{1} << 16;

 private:
  friend class TlsContext;
  static int read_input(BIO* bio, char* data, size_t size, size_t* read_size);
  static int write_output(BIO* bio, const char* data, size_t size, size_t* written_size);
  static int verify_certificate(X509_STORE_CTX* store, void* unused);
  static BIO* create_bio(TlsSession* session);
  void begin_output(Bytes& output);

  SSL* ssl_;
  CertificateCheck check_peer_;
  std::optional<TlsCertificate> peer_certificate_;
  Result<> peer_verdict_;
  bool has_failed_ = false;  // OpenSSL forbids I/O and SSL_shutdown() after a fatal error.
  uint64_t key_record_count_ = 0;
  ByteView input_;
  Bytes* output_ = nullptr;
  Bytes read_output_;  // SSL_read() may write records, which must precede the next ones.
};

}  // namespace tuvalo::net
