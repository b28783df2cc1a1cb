#include "net/websocket_codec.hpp"

#include <gmock/gmock.h>

#include "net/noise_session.hpp"

namespace tuvalo::net {
namespace {

using testing::HasSubstr;

std::string format_request(std::string_view protocols) {
  return fmt::format(
      "GET /path HTTP/1.1\r\nHost: h\r\nUpgrade: websocket\r\nConnection: keep-alive, "
      "Upgrade\r\nSec-WebSocket-Version: "
      "13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Protocol: {}\r\n\r\n",
      protocols);
}

// Feeds `hex` in parts of `part_bytes`, and returns each message as "OPCODE:PAYLOAD", then the error if there is one.
std::vector<std::string> read_messages(std::string_view hex, size_t part_bytes) {
  const Bytes bytes = parse_hex(hex).value();
  WebSocketReader reader(8);
  std::vector<std::string> results;
  for (size_t offset = 0; offset < bytes.size(); offset += part_bytes) {
    for (ByteView input = ByteView(bytes).subspan(offset, std::min(part_bytes, bytes.size() - offset));
         !input.empty();) {
      const auto message = reader.read_message(input);
      if (!message) return results.push_back(message.error().message), results;
      if (*message)
        results.push_back(fmt::format("{}:{}", static_cast<int>((*message)->opcode), to_text((*message)->payload)));
    }
  }
  return results;
}

TEST(WebSocketCodecTest, AcceptsTheKeyOfTheRfcOnlyWithTheSubprotocol) {
  const WebSocketUpgrade upgrade = parse_upgrade_request(format_request("chat, tuvalo-noise-1")).value();
  EXPECT_EQ(upgrade.target, "/path");
  EXPECT_THAT(upgrade.response, HasSubstr("Sec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n"));
  EXPECT_FALSE(parse_upgrade_request(format_request("chat")));
  EXPECT_FALSE(parse_upgrade_request("GET / HTTP/1.1\r\n\r\n"));
}

TEST(WebSocketCodecTest, JoinsFragmentsAroundAControlFrameAtAnySplit) {
  constexpr std::string_view frames =
      "828537fa213d7f9f4d5158"
      "0282000000006162"
      "89810000000070"
      "80fe00010000000063";
  for (size_t part_bytes = 1; part_bytes < frames.size() / 2; ++part_bytes)
    EXPECT_THAT(read_messages(frames, part_bytes), testing::ElementsAre("2:Hello", "9:p", "2:abc"));
}

TEST(WebSocketCodecTest, RefusesInvalidFramesBeforeTheirPayload) {
  const std::pair<const char*, const char*> cases[]{
      {"8201", "not masked"},      {"8289", "exceeds 8"},    {"82ff", "exceeds 8"},
      {"89fe0100", "exceeds 125"}, {"818000000000", "0x81"}, {"808000000000", "0x80"},
      {"c28000000000", "0xc2"},    {"098000000000", "0x09"}, {"02850000000061616161618084", "exceeds 8"}};
  for (const auto& [hex, cause] : cases)
    EXPECT_THAT(read_messages(hex, 64), testing::ElementsAre(HasSubstr(cause))) << hex;
}

TEST(NoiseSessionTest, RefusesAnOversizedRequestAndAForgedMessage) {
  const auto identity = std::make_shared<NoiseIdentity>(NoiseIdentity::from_tls_identity(make_tls_identity({})));
  Bytes output;
  const Bytes long_request(max_upgrade_request_bytes + 1, 'G');
  ByteView input = long_request;
  EXPECT_FALSE(NoiseSession(identity).continue_handshake(input, output));
  EXPECT_THAT(std::string(to_text(output)), testing::StartsWith("HTTP/1.1 400"));

  NoiseSession session(identity);
  const std::string frame = std::string("\x82\xa0\0\0\0\0", 6) + std::string(32, 'k');
  const std::string stream = format_request(websocket_subprotocol) + frame + frame;
  input = to_bytes(stream);
  EXPECT_TRUE(session.continue_handshake(input, output).value());
  EXPECT_EQ(input.size(), frame.size());
  Bytes plaintext(input.size() + SecureSession::max_record_bytes);
  std::optional<CloseCause> end;
  EXPECT_EQ(session.decrypt(input, plaintext, end), 0);
  EXPECT_THAT(end.value().message, HasSubstr("failed authentication"));
}

}  // namespace
}  // namespace tuvalo::net
