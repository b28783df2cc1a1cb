#include "net/noise_session.hpp"

#include "crypto/random.hpp"
#include "net/tls.hpp"

namespace tuvalo::net {

// Neither a certificate nor the input of a TLS handshake's signature starts with it.
constexpr std::string_view static_key_prefix = "tuvalo/noise-static-key";

NoiseIdentity NoiseIdentity::from_tls_identity(const TlsIdentity& identity) {
  const auto key = crypto::NoiseStaticKey::from_secret(
      crypto::SecretKey(crypto::compute_tagged_hash("tuvalo/noise-seed", identity.seed)));
  Bytes statement(static_key_prefix.begin(), static_key_prefix.end());
  Encoder(statement).write(key.public_key);
  Bytes payload;
  Encoder(payload).write(identity.certificate.public_key, sign_with_tls_key(identity, statement));
  Encoder(payload).write_bytes(identity.certificate.endorsement);
  return {key, std::move(payload)};
}

Result<> NoiseSession::read_upgrade(ByteView& input, Bytes& output) {
  const auto refuse = [&](std::string_view cause) {
    Encoder(output).write_bytes(to_bytes(format_upgrade_refusal(400, cause)));
    return make_error("{}", cause);
  };
  for (; !request_.ends_with(http_header_end); input = input.subspan(1)) {
    if (input.empty()) return {};
    if (request_.size() == max_upgrade_request_bytes)
      return refuse(fmt::format("the HTTP request exceeds {} bytes", max_upgrade_request_bytes));
    request_.push_back(static_cast<char>(input[0]));
  }
  const Result<WebSocketUpgrade> upgrade = parse_upgrade_request(std::exchange(request_, {}));
  if (!upgrade) return refuse(upgrade.error().message);
  Encoder(output).write_bytes(to_bytes(upgrade->response));
  is_upgraded_ = true;
  return {};
}

Result<bool> NoiseSession::continue_handshake(ByteView& input, Bytes& output) {
  if (!is_upgraded_) TUVALO_TRY(read_upgrade(input, output));
  const std::optional<WebSocketReader::Message> message = TUVALO_TRY(reader_.read_message(input));
  if (!message) return false;
  if (message->opcode != WebSocketOpcode::binary) return make_error("the WebSocket sent no Noise handshake");
  const crypto::SecretKey ephemeral_secret(crypto::get_system_random().generate_bytes<32>());
  channel_ = crypto::answer_noise_handshake(to_bytes(websocket_subprotocol), identity_->key, ephemeral_secret,
                                            message->payload, identity_->payload);
  if (!channel_) return make_error("the Noise handshake has no valid ephemeral key");
  identity_.reset();
  write_websocket_header(WebSocketOpcode::binary, channel_->reply.size(), output);
  Encoder(output).write_bytes(std::exchange(channel_->reply, {}));
  return true;
}

size_t NoiseSession::decrypt(ByteView input, MutableByteView plaintext, std::optional<CloseCause>& end) {
  size_t total_size = 0;
  const auto end_stream = [&](CloseReason reason, std::string cause) {
    end = {reason, std::move(cause)};
    return total_size;
  };
  for (;;) {
    auto message = reader_.read_message(input);
    if (!message) return end_stream(CloseReason::transport_error, message.error().message);
    if (!*message) return total_size;
    auto& [opcode, payload] = **message;
    if (opcode == WebSocketOpcode::close)
      return end_stream(CloseReason::closed_by_peer, "the peer closed the connection");
    if (opcode == WebSocketOpcode::ping) {
      last_ping_ = std::move(payload);
    } else if (opcode == WebSocketOpcode::binary) {
      const std::optional<size_t> size = channel_->receiver.open_message(payload, plaintext.subspan(total_size));
      if (!size) return end_stream(CloseReason::transport_error, "a Noise message failed authentication");
      total_size += *size;
    }
  }
}

Result<> NoiseSession::encrypt(ByteView plaintext, Bytes& output) {
  if (const std::optional<Bytes> ping = std::exchange(last_ping_, std::nullopt)) {
    write_websocket_header(WebSocketOpcode::pong, ping->size(), output);
    Encoder(output).write_bytes(*ping);
  }
  while (!plaintext.empty()) {
    const ByteView part = plaintext.first(std::min(plaintext.size(), max_plaintext_bytes));
    write_websocket_header(WebSocketOpcode::binary, part.size() + crypto::NoiseCipher::tag_bytes, output);
    channel_->sender.seal_message(part, output);
    plaintext = plaintext.subspan(part.size());
  }
  return {};
}

}  // namespace tuvalo::net
