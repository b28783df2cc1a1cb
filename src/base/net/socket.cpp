#include "net/socket.hpp"

#include <poll.h>
#include <sys/socket.h>

namespace tuvalo::net {
namespace {

constexpr int socket_flags = SOCK_NONBLOCK | SOCK_CLOEXEC;

ErrorCode make_error_code(int value) { return {value, asio::error::get_system_category()}; }

// Reads errno if `status`, the result of a system call, is negative.
ErrorCode get_error(ssize_t status) { return status < 0 ? make_error_code(errno) : ErrorCode(); }

}  // namespace

ErrorCode Socket::start_connect(const Tcp::endpoint& endpoint) {
  close();
  const int descriptor = socket(endpoint.protocol().family(), SOCK_STREAM | socket_flags, 0);
  if (descriptor < 0) return get_error(descriptor);
  descriptor_ = FileDescriptor(descriptor);
  const ErrorCode error = get_error(connect(descriptor, endpoint.data(), endpoint.size()));
  return error == asio::error::in_progress ? ErrorCode() : error;
}

ErrorCode Socket::take_error() {
  int value = 0;
  socklen_t size = sizeof value;
  const ErrorCode error = get_error(getsockopt(descriptor_.get(), SOL_SOCKET, SO_ERROR, &value, &size));
  return error ? error : make_error_code(value);
}

bool Socket::is_closed_by_peer() const {
  pollfd request{.fd = descriptor_.get(), .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

bool Socket::is_readable() const {
  pollfd request{.fd = descriptor_.get(), .events = POLLIN};
  return poll(&request, 1, 0) > 0;
}

Socket Socket::accept(Tcp::endpoint& remote_endpoint, ErrorCode& error) {
  auto size = static_cast<socklen_t>(remote_endpoint.capacity());
  const int accepted = accept4(descriptor_.get(), remote_endpoint.data(), &size, socket_flags);
  error = get_error(accepted);
  is_input_exhausted_ = error == asio::error::would_block;
  return Socket(*poller_, FileDescriptor(accepted));
}

size_t Socket::read(MutableByteView buffer, ErrorCode& error) {
  const ssize_t size = recv(descriptor_.get(), buffer.data(), buffer.size(), 0);
  error = size == 0 ? asio::error::eof : get_error(size);
  is_input_exhausted_ = size < std::ssize(buffer);
  return std::max<ssize_t>(size, 0);
}

size_t Socket::write(ByteView bytes, ErrorCode& error) {
  const ssize_t size = send(descriptor_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  error = get_error(size);
  is_output_exhausted_ = size < std::ssize(bytes);
  return std::max<ssize_t>(size, 0);
}

void Socket::wait_until_readable(Task handler) {
  wait_for_edge(Poller::Direction::read, is_input_exhausted_, std::move(handler));
}

void Socket::wait_until_writable(Task handler) {
  wait_for_edge(Poller::Direction::write, is_output_exhausted_, std::move(handler));
}

// The handler takes the edge, so the socket counts as ready until an operation exhausts it again.
void Socket::wait_for_edge(Poller::Direction direction, bool& is_exhausted, Task handler) {
  if (!std::exchange(is_registered_, true)) poller_->add_descriptor(descriptor_.get());
  poller_->set_handler(descriptor_.get(), direction, !std::exchange(is_exhausted, false), std::move(handler));
}

void Socket::set_poller(Poller& poller) {
  if (is_registered_) poller_->remove_descriptor(descriptor_.get());
  *this = Socket(poller, std::move(descriptor_));
}

void Socket::set_option(int level, int name, int value) {
  setsockopt(descriptor_.get(), level, name, &value, sizeof value);
}

void Socket::shut_down(int direction) { shutdown(descriptor_.get(), direction); }

void Socket::close() {
  if (is_registered_) poller_->remove_descriptor(descriptor_.get());
  *this = Socket(*poller_);
}

}  // namespace tuvalo::net
