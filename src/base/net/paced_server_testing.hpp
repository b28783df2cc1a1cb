// An HTTP server for tests that sends each body in pieces, as a slow link or a faulty node does.
#pragma once

#include <atomic>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <list>
#include <thread>

#include "net/asio_helpers.hpp"
#include "net/http.hpp"

namespace tuvalo::net {

class PacedServer {
 public:
  // Gets the target of a GET request. It may be called on several threads at once.
  using Handler = std::function<HttpResponse(const std::string& target)>;

  PacedServer(size_t bytes_per_second, Handler handler)
      : piece_bytes_(std::max<size_t>(bytes_per_second / (1s / piece_interval), 1)), handler_(std::move(handler)) {}
  ~PacedServer() {
    is_stopping_ = true;
    Tcp::socket socket(context_);
    ErrorCode ignored;
    socket.connect(endpoint_, ignored);  // NOLINT(bugprone-unused-return-value)
    accept_thread_.join();
  }

  std::string get_url() const { return fmt::format("http://127.0.0.1:{}", endpoint_.port()); }

 private:
  static constexpr Duration piece_interval = 10ms;

  void accept_connections() {
    std::list<std::jthread> threads;
    for (Tcp::socket socket = acceptor_.accept(); !is_stopping_; socket = acceptor_.accept())
      threads.emplace_back([this, socket = std::move(socket)]() mutable { answer_request(socket); });
  }

  void answer_request(Tcp::socket& socket) {
    std::string request;
    ErrorCode error;
    asio::read_until(socket, asio::dynamic_buffer(request), "\r\n\r\n", error);
    if (error) return;
    const size_t start = request.find(' ') + 1;
    const HttpResponse response = handler_(request.substr(start, request.find(' ', start) - start));
    std::string head = fmt::format("HTTP/1.1 {} X\r\nConnection: close\r\nContent-Length: {}\r\n", response.status,
                                   response.body.size());
    for (const auto& [name, value] : response.headers) head += fmt::format("{}: {}\r\n", name, value);
    asio::write(socket, asio::buffer(head + "\r\n"), error);
    for (size_t offset = 0; !error && !is_stopping_ && offset < response.body.size(); offset += piece_bytes_) {
      if (offset > 0) std::this_thread::sleep_for(piece_interval);
      asio::write(socket, asio::buffer(std::string_view(response.body).substr(offset, piece_bytes_)), error);
    }
  }

  size_t piece_bytes_;
  Handler handler_;
  std::atomic<bool> is_stopping_ = false;
  asio::io_context context_;
  Tcp::acceptor acceptor_{context_, {asio::ip::address_v4::loopback(), 0}};
  const Tcp::endpoint endpoint_ = acceptor_.local_endpoint();
  std::thread accept_thread_{[this] { accept_connections(); }};
};

}  // namespace tuvalo::net
