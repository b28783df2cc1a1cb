// A stream layer that joins consecutive small writes into one system call. Beast writes each WebSocket message alone.
#pragma once

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/bind_handler.hpp>
#include <boost/beast/websocket/teardown.hpp>

#include "net/http_worker.hpp"

namespace tuvalo::net {

// One write may be in progress at a time.
class GatheringSocket {
 public:
  using Socket = HttpStream::socket_type;
  using executor_type = Socket::executor_type;

  explicit GatheringSocket(Socket socket) : socket_(std::move(socket)) {}

  // While it is set, a write may complete without being sent. A write with the flag cleared must then follow.
  void set_more_writes(bool has_more_writes) { has_more_writes_ = has_more_writes; }

  executor_type get_executor() { return socket_.get_executor(); }
  Socket& next_layer() { return socket_; }

  template <class Buffers, class Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    socket_.async_read_some(buffers, std::forward<Handler>(handler));
  }

  template <class Buffers, class Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (unsent_.empty() && !has_more_writes_) return socket_.async_write_some(buffers, std::forward<Handler>(handler));
    const size_t offset = unsent_.size();
    const size_t size = std::min(asio::buffer_size(buffers), max_unsent_bytes - offset);
    unsent_.resize(offset + size);
    asio::buffer_copy(asio::buffer(unsent_) + offset, buffers);
    if (has_more_writes_ && unsent_.size() < max_unsent_bytes)
      return asio::post(get_executor(), beast::bind_front_handler(std::forward<Handler>(handler), ErrorCode(), size));
    asio::async_write(socket_, asio::buffer(unsent_),
                      [this, size, handler = std::forward<Handler>(handler)](ErrorCode error, size_t) mutable {
                        std::string().swap(unsent_);
                        handler(error, error ? 0 : size);
                      });
  }

  template <class Handler>
  friend void async_teardown(beast::role_type role, GatheringSocket& stream, Handler&& handler) {
    beast::websocket::async_teardown(role, stream.socket_, std::forward<Handler>(handler));
  }

 private:
  static constexpr size_t max_unsent_bytes = 32 << 10;

  Socket socket_;
  std::string unsent_;
  bool has_more_writes_ = false;
};

}  // namespace tuvalo::net
