// What a browser sends to a validator's client port: the upgrade request, WebSocket frames and Noise messages.
#include "fuzz/target.hpp"
#include "net/noise_session.hpp"

namespace tuvalo::fuzz {
namespace {

// The first byte is the size of the parts in which the rest arrives.
void run_websocket(ByteView input) {
  static const auto identity =
      std::make_shared<const net::NoiseIdentity>(net::NoiseIdentity::from_tls_identity(net::make_tls_identity({})));
  if (input.empty()) return;
  const size_t part_bytes = size_t{1} + input[0];
  net::NoiseSession session(identity);
  Bytes output;
  Bytes plaintext(part_bytes + net::SecureSession::max_record_bytes);
  std::optional<net::CloseCause> end;
  bool is_established = false;
  for (input = input.subspan(1); !input.empty() && !end;) {
    ByteView part = input.first(std::min(part_bytes, input.size()));
    input = input.subspan(part.size());
    if (!is_established) {
      const Result<bool> progress = session.continue_handshake(part, output);
      if (!progress) return;
      is_established = *progress;
      TUVALO_ASSERT(is_established || part.empty());
    }
    // No input can know the server's ephemeral key.
    if (is_established) TUVALO_ASSERT(session.decrypt(part, plaintext, end) == 0 && session.encrypt({}, output));
  }
}

std::vector<Bytes> make_websocket_seeds() {
  const std::string request = fmt::format(
      "@GET / HTTP/1.1\r\nUpgrade: websocket\r\nConnection: upgrade\r\nSec-WebSocket-Version: 13\r\n"
      "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: {}\r\n\r\n",
      net::websocket_subprotocol);
  Bytes seed(request.begin(), request.end());
  const std::string key(64, '7');
  Encoder(seed).write_bytes(
      *parse_hex("82a001020304" + key + "89810000000070" + "02a000000000" + key + "808000000000"));
  return {seed};
}

const Registration registration{"websocket", {run_websocket, make_websocket_seeds}};

}  // namespace
}  // namespace tuvalo::fuzz
