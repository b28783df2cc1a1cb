#include "net/websocket_codec.hpp"

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/rfc7230.hpp>
#include <boost/beast/websocket/detail/hybi13.hpp>
#include <boost/beast/websocket/rfc6455.hpp>

#include "util/assert.hpp"

namespace tuvalo::net {
namespace {

namespace beast = boost::beast;

constexpr uint8_t final_flag = 0x80;
constexpr uint8_t control_flag = 0x08;
constexpr uint8_t mask_flag = 0x80;
constexpr size_t max_short_payload_bytes = 125;
constexpr uint8_t two_byte_length_marker = 126;
constexpr size_t mask_bytes = 4;
constexpr size_t key_length = 24;

}  // namespace

Result<WebSocketUpgrade> parse_upgrade_request(std::string_view header) {
  beast::http::request_parser<beast::http::empty_body> parser;
  parser.header_limit(max_upgrade_request_bytes);
  beast::error_code error;
  parser.put(boost::asio::buffer(header), error);
  if (error) return make_error("malformed HTTP request: {}", error.message());
  const auto& request = parser.get();
  const auto key = request[beast::http::field::sec_websocket_key];
  if (!parser.is_done() || !beast::websocket::is_upgrade(request) || key.size() != key_length ||
      request[beast::http::field::sec_websocket_version] != "13" ||
      !beast::http::token_list(request[beast::http::field::sec_websocket_protocol]).exists(websocket_subprotocol)) {
    return make_error("expected a WebSocket upgrade with the subprotocol {}", websocket_subprotocol);
  }
  beast::websocket::detail::sec_ws_accept_type accept;
  beast::websocket::detail::make_sec_ws_accept(accept, key);
  return WebSocketUpgrade{
      std::string(request.target()),
      fmt::format("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: upgrade\r\n"
                  "Sec-WebSocket-Accept: {}\r\nSec-WebSocket-Protocol: {}\r\n\r\n",
                  accept.c_str(), websocket_subprotocol)};
}

std::string format_upgrade_refusal(unsigned status, std::string_view cause) {
  return fmt::format(
      "HTTP/1.1 {} Refused\r\nContent-Type: text/plain\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{}\n", status,
      cause.size() + 1, cause);
}

void write_websocket_header(WebSocketOpcode opcode, size_t payload_bytes, Bytes& output) {
  TUVALO_ASSERT(payload_bytes <= UINT16_MAX);
  output.push_back(final_flag | static_cast<uint8_t>(opcode));
  if (payload_bytes > max_short_payload_bytes) {
    output.push_back(two_byte_length_marker);
    output.push_back(payload_bytes >> 8);
  }
  output.push_back(payload_bytes & 0xff);
}

void write_websocket_close(std::string_view cause, Bytes& output) {
  constexpr FixedBytes<2> normal_closure{0x03, 0xe8};
  cause = cause.substr(0, max_short_payload_bytes - normal_closure.size());
  write_websocket_header(WebSocketOpcode::close, normal_closure.size() + cause.size(), output);
  for (const uint8_t byte : normal_closure) output.push_back(byte);
  for (const char character : cause) output.push_back(character < ' ' || character > '~' ? '?' : character);
}

bool WebSocketReader::fill_frame(ByteView& input, size_t size) {
  const ByteView part = input.first(std::min(size - std::min(size, frame_.size()), input.size()));
  frame_.insert(frame_.end(), part.begin(), part.end());
  input = input.subspan(part.size());
  return frame_.size() >= size;
}

Result<std::optional<Bytes>> WebSocketReader::read_frame(ByteView& input, uint8_t& flags) {
  if (!fill_frame(input, 2)) return std::nullopt;
  flags = frame_[0];
  if ((frame_[1] & mask_flag) == 0) return make_error("a client's WebSocket frame is not masked");
  size_t size = frame_[1] & ~mask_flag;
  size_t mask_offset = 2;
  if (size == two_byte_length_marker) {
    mask_offset += 2;
    if (!fill_frame(input, mask_offset)) return std::nullopt;
    size = size_t{frame_[2]} << 8 | frame_[3];
  } else if (size > two_byte_length_marker) {
    size = SIZE_MAX;
  }
  const bool is_control = (flags & control_flag) != 0;
  if (size > (is_control ? max_short_payload_bytes : max_message_bytes_ - (fragments_ ? fragments_->size() : 0)))
    return make_error("a WebSocket message exceeds {} bytes",
                      is_control ? max_short_payload_bytes : max_message_bytes_);
  const size_t payload_offset = mask_offset + mask_bytes;
  if (!fill_frame(input, payload_offset + size)) return std::nullopt;
  const Bytes frame = std::exchange(frame_, {});
  Bytes payload(size);
  for (size_t index = 0; index < size; ++index)
    payload[index] = frame[payload_offset + index] ^ frame[mask_offset + index % mask_bytes];
  return payload;
}

Result<std::optional<WebSocketReader::Message>> WebSocketReader::read_message(ByteView& input) {
  for (uint8_t flags = 0;;) {
    std::optional<Bytes> payload = TUVALO_TRY(read_frame(input, flags));
    if (!payload) return std::nullopt;
    // The opcode includes the reserved bits, which must be zero.
    const auto opcode = static_cast<WebSocketOpcode>(flags & ~final_flag);
    const bool is_final = (flags & final_flag) != 0;
    if (is_final && opcode >= WebSocketOpcode::close && opcode <= WebSocketOpcode::pong)
      return Message{opcode, std::move(*payload)};
    if (opcode != (fragments_ ? WebSocketOpcode::continuation : WebSocketOpcode::binary))
      return make_error("a WebSocket frame has the unexpected flags {:#04x}", flags);
    if (fragments_) {
      fragments_->insert(fragments_->end(), payload->begin(), payload->end());
    } else {
      fragments_ = std::move(payload);
    }
    if (is_final) return Message{WebSocketOpcode::binary, *std::exchange(fragments_, std::nullopt)};
  }
}

}  // namespace tuvalo::net
