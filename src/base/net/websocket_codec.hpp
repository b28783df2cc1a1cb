// The server's side of WebSocket (RFC 6455) on byte buffers, for connections whose sockets Beast does not own.
#pragma once

#include <optional>
#include <string>

#include "util/bytes.hpp"
#include "util/result.hpp"

namespace tuvalo::net {

// Also the prologue of the Noise handshake.
inline constexpr std::string_view websocket_subprotocol = "tuvalo-noise-1";
// A browser sends the cookies of the host name.
inline constexpr size_t max_upgrade_request_bytes = size_t{16} << 10;
inline constexpr std::string_view http_header_end = "\r\n\r\n";

struct WebSocketUpgrade {
  std::string target;
  std::string response;  // Accepts the request.
};

// `header` ends with its empty line. It fails unless the request offers websocket_subprotocol.
[[nodiscard]] Result<WebSocketUpgrade> parse_upgrade_request(std::string_view header);
std::string format_upgrade_refusal(unsigned status, std::string_view cause);

enum class WebSocketOpcode : uint8_t { continuation = 0, binary = 2, close = 8, ping = 9, pong = 10 };

// Appends the header of an unmasked, final frame. `payload_bytes` is below 65,536.
void write_websocket_header(WebSocketOpcode opcode, size_t payload_bytes, Bytes& output);
// Appends a whole close frame. `cause` is cut to fit, and limited to printable ASCII.
void write_websocket_close(std::string_view cause, Bytes& output);

// Joins a client's frames into messages.
class WebSocketReader {
 public:
  struct Message {
    WebSocketOpcode opcode = WebSocketOpcode::binary;
    Bytes payload;
  };

  // `max_message_bytes` is below 65,536.
  explicit WebSocketReader(size_t max_message_bytes) : max_message_bytes_(max_message_bytes) {}

  // Consumes `input` up to the end of the next message or control frame and returns it, or consumes all of it and
  // returns nothing. An error ends the stream.
  [[nodiscard]] Result<std::optional<Message>> read_message(ByteView& input);

 private:
  // Moves bytes from `input` to frame_ until it holds `size` bytes, and returns whether it does.
  bool fill_frame(ByteView& input, size_t size);
  // Returns the payload of the next frame, whose first byte goes to `flags`.
  Result<std::optional<Bytes>> read_frame(ByteView& input, uint8_t& flags);

  size_t max_message_bytes_;
  Bytes frame_;
  std::optional<Bytes> fragments_;
};

}  // namespace tuvalo::net
