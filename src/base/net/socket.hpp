// A non-blocking TCP socket of an event loop. It remembers whether its last read or write exhausted the kernel's
// buffer, so that waiting needs no system call.
#pragma once

#include "net/asio_helpers.hpp"
#include "net/poller.hpp"
#include "util/bytes.hpp"

namespace tuvalo::net {

// It may be created and destroyed on any thread, but must not be destroyed while it has a handler. Errors are Asio's,
// `would_block` and `eof` included.
class Socket {
 public:
  explicit Socket(Poller& poller, FileDescriptor descriptor = FileDescriptor())
      : poller_(&poller), descriptor_(std::move(descriptor)) {}

  // Replaces the descriptor. The socket becomes writable when the attempt ends, and take_error() has the outcome.
  [[nodiscard]] ErrorCode start_connect(const Tcp::endpoint& endpoint);
  [[nodiscard]] ErrorCode take_error();
  // Whether the peer has ended its stream or reset the connection. Input may still be unread.
  bool is_closed_by_peer() const;
  bool is_readable() const;
  Socket accept(Tcp::endpoint& remote_endpoint, ErrorCode& error);
  // Each returns the number of bytes transferred.
  size_t read(MutableByteView buffer, ErrorCode& error);
  size_t write(ByteView bytes, ErrorCode& error);

  // The loop calls `handler` once the operation may succeed, or the socket is closed. The socket must be open.
  void wait_until_readable(Task handler);
  void wait_until_writable(Task handler);

  // Hands the socket to another loop. It must have no handler.
  void set_poller(Poller& poller);
  void set_option(int level, int name, int value);
  // Unlike the rest, this may be called from another thread, unless close() can run meanwhile.
  void shut_down(int direction);
  void close();

 private:
  void wait_for_edge(Poller::Direction direction, bool& is_exhausted, Task handler);

  Poller* poller_;
  FileDescriptor descriptor_;
  bool is_registered_ = false;
  bool is_input_exhausted_ = true;
  bool is_output_exhausted_ = true;
};

}  // namespace tuvalo::net
