#include "net/socket.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

namespace tuvalo::net {
namespace {

// A local pair delivers bytes during the write, so no test has to wait.
class SocketTest : public testing::Test {
 protected:
  SocketTest() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    socket = Socket(poller, FileDescriptor(descriptors[0]));
    peer = Socket(poller, FileDescriptor(descriptors[1]));
  }

  void request_read() {
    socket.wait_until_readable([] {});
  }
  size_t take_ready_count() { return poller.wait(Poller::TimePoint::min()).size(); }

  Poller poller;
  Socket socket{poller};
  Socket peer{poller};
  FixedBytes<4> buffer{};
  ErrorCode error;
};

TEST_F(SocketTest, StaysReadableUntilAReadIsShort) {
  peer.write(to_bytes("abcdef"), error);
  for (const size_t expected_size : {4, 2}) {
    request_read();
    ASSERT_EQ(take_ready_count(), 1);
    EXPECT_EQ(socket.read(buffer, error), expected_size);
  }
  request_read();
  EXPECT_EQ(take_ready_count(), 0);
}

TEST_F(SocketTest, StaysReadableIfTheHandlerDoesNotRead) {
  peer.write(to_bytes("a"), error);
  for (int count = 0; count < 2; ++count) {
    request_read();
    EXPECT_EQ(take_ready_count(), 1);
  }
}

TEST_F(SocketTest, RemembersAnEdgeThatHadNoHandler) {
  peer.write(to_bytes("a"), error);
  request_read();
  ASSERT_EQ(take_ready_count(), 1);
  socket.read(buffer, error);
  peer.write(to_bytes("b"), error);
  ASSERT_EQ(take_ready_count(), 0);
  request_read();
  EXPECT_EQ(take_ready_count(), 1);
}

TEST_F(SocketTest, ReportsAnEndThatArrivedWithTheLastBytes) {
  peer.write(to_bytes("a"), error);
  peer.shut_down(SHUT_WR);
  for (const size_t expected_size : {1, 0}) {
    request_read();
    ASSERT_EQ(take_ready_count(), 1);
    EXPECT_EQ(socket.read(buffer, error), expected_size);
  }
  EXPECT_EQ(error, asio::error::eof);
}

TEST_F(SocketTest, CloseMakesTheHandlerReady) {
  request_read();
  socket.close();
  EXPECT_EQ(take_ready_count(), 1);
}

}  // namespace
}  // namespace tuvalo::net
