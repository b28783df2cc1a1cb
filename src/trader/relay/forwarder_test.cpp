#include "relay/forwarder.hpp"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <future>

#include "net/websocket_codec.hpp"

namespace tuvalo::relay {
namespace {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;
using SteadyClock = std::chrono::steady_clock;

std::string read_header(Tcp::socket& socket) {
  std::string header;
  asio::read_until(socket, asio::dynamic_buffer(header), net::http_header_end);
  return header;
}

std::string read_until_closed(Tcp::socket& socket) {
  std::string text;
  boost::system::error_code end;
  asio::read(socket, asio::dynamic_buffer(text), end);
  return text;
}

// The test holds both ends: the client's socket, and that of a mock validator.
class ForwarderTest : public testing::Test {
 protected:
  void connect_client(const Limits& limits) {
    auto started = start_forwarder({"127.0.0.1", 0}, limits, [](const std::string&) { return true; });
    ASSERT_TRUE(started);
    forwarder_ = std::move(*started);
    client_.connect({asio::ip::address_v4::loopback(), forwarder_->get_address().port});
  }

  void request_upgrade(size_t padding_bytes = 1) {
    const std::string request = fmt::format(
        "GET /v1/validators/127.0.0.1:{} HTTP/1.1\r\nHost: relay\r\nUpgrade: websocket\r\nConnection: upgrade\r\n"
        "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: {}\r\n"
        "Cookie: {}\r\n\r\n",
        acceptor_.local_endpoint().port(), net::websocket_subprotocol, std::string(padding_bytes, 'a'));
    asio::write(client_, asio::buffer(request));
  }

  void open_tunnel(const Limits& limits) {
    connect_client(limits);
    request_upgrade();
    ASSERT_TRUE(read_header(client_).starts_with("HTTP/1.1 101"));
    acceptor_.accept(validator_);
    const Result<net::WebSocketUpgrade> upgrade = net::parse_upgrade_request(read_header(validator_));
    ASSERT_TRUE(upgrade);
    asio::write(validator_, asio::buffer(upgrade->response));
  }

  asio::io_context context_;
  Tcp::acceptor acceptor_{context_, {asio::ip::address_v4::loopback(), 0}};
  Tcp::socket client_{context_};
  Tcp::socket validator_{context_};
  std::unique_ptr<Forwarder> forwarder_;
};

TEST_F(ForwarderTest, CopiesAllBytesNoFasterThanTheLimitInEachDirection) {
  constexpr size_t bytes_per_second = size_t{256} << 10;
  open_tunnel({.max_bytes_per_second = bytes_per_second, .handshake_timeout = 600s});
  std::string sent(2 * bytes_per_second, '\0');
  for (size_t index = 0; index < sent.size(); ++index) sent[index] = static_cast<char>(index % 251);
  for (const auto& [source, target] : {std::pair(&client_, &validator_), std::pair(&validator_, &client_)}) {
    const auto start_time = SteadyClock::now();
    auto written = std::async(std::launch::async, [&sent, source] { asio::write(*source, asio::buffer(sent)); });
    std::string received(sent.size(), '\0');
    asio::read(*target, asio::buffer(received));
    // One second's bytes pass at once, and the last buffer is sent before its delay.
    EXPECT_GE(SteadyClock::now() - start_time, 900ms);
    EXPECT_TRUE(received == sent);
    written.get();
  }
}

TEST_F(ForwarderTest, ClosesBothEndsWhenTheValidatorIsSilent) {
  open_tunnel({.handshake_timeout = 3600s, .idle_timeout = 100ms});
  EXPECT_EQ(read_until_closed(client_), "");
  EXPECT_EQ(read_until_closed(validator_), "");
}

TEST_F(ForwarderTest, ClosesAClientThatSendsNoRequest) {
  connect_client({.handshake_timeout = 100ms, .idle_timeout = 3600s});
  EXPECT_EQ(read_until_closed(client_), "");
}

TEST_F(ForwarderTest, ClosesAClientWhoseRequestIsTooLong) {
  connect_client({.handshake_timeout = 3600s});
  request_upgrade(net::max_upgrade_request_bytes);
  EXPECT_EQ(read_until_closed(client_), "");
}

}  // namespace
}  // namespace tuvalo::relay
