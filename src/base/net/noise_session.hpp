// The server's end of Noise over WebSocket, for clients that have no TLS socket. docs/relay.md has the format.
#pragma once

#include "crypto/noise.hpp"
#include "net/secure_session.hpp"
#include "net/websocket_codec.hpp"

namespace tuvalo::net {

// A Noise key that a TLS identity has signed, so one endorsement authenticates both kinds of connection.
struct NoiseIdentity {
  static NoiseIdentity from_tls_identity(const TlsIdentity& identity);

  crypto::NoiseStaticKey key;
  Bytes payload;  // The TLS key, its signature and the endorsement.
};

// No TLS record starts with this byte.
inline bool is_websocket_request(ByteView first_bytes) { return !first_bytes.empty() && first_bytes[0] == 'G'; }

class NoiseSession final : public SecureSession {
 public:
  static constexpr size_t max_plaintext_bytes = size_t{16} << 10;
  static constexpr size_t max_message_bytes = max_plaintext_bytes + crypto::NoiseCipher::tag_bytes;
  static_assert(max_message_bytes <= max_record_bytes);

  explicit NoiseSession(std::shared_ptr<const NoiseIdentity> identity) : identity_(std::move(identity)) {}

  [[nodiscard]] Result<bool> continue_handshake(ByteView& input, Bytes& output) override;
  const std::optional<TlsCertificate>& get_peer_certificate() const override { return peer_certificate_; }
  ChannelBinding export_channel_binding() const override { return channel_->handshake_hash; }
  size_t decrypt(ByteView input, MutableByteView plaintext, std::optional<CloseCause>& end) override;
  [[nodiscard]] Result<> encrypt(ByteView plaintext, Bytes& output) override;
  void write_close_notify(Bytes& output) override { write_websocket_close("", output); }

 private:
  Result<> read_upgrade(ByteView& input, Bytes& output);

  std::shared_ptr<const NoiseIdentity> identity_;  // Released after the handshake.
  const std::optional<TlsCertificate> peer_certificate_;
  std::string request_;
  bool is_upgraded_ = false;
  WebSocketReader reader_{max_message_bytes};
  std::optional<crypto::NoiseChannel> channel_;
  std::optional<Bytes> last_ping_;  // Its pong precedes the next output.
};

}  // namespace tuvalo::net
