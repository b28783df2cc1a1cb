// A trader's connection without the SDK, so that it can send what the SDK never would.
#pragma once

#include <future>

#include "harness/process.hpp"
#include "net/system_runtime.hpp"
#include "protocol/client_messages.hpp"

namespace tuvalo::harness {

class RawConnection {
 public:
  explicit RawConnection(const protocol::ValidatorDescriptor& validator) {
    const net::ConnectOptions options{.address = require_value(net::parse_address(validator.addresses.client)),
                                      .check_server = net::accept_any_certificate,
                                      .timeout = default_timeout};
    loop_.post([this, options] {
      loop_.get_network().connect(options, [this](Result<net::ConnectionPtr> connection) {
        const std::lock_guard lock(mutex_);
        connection_ = require_value(std::move(connection));
        connection_->start(
            {std::bind_front(&RawConnection::on_frame, this), std::bind_front(&RawConnection::on_close, this)});
      });
    });
    wait_for([&] { return connection_ != nullptr; });
  }
  ~RawConnection() { runtime_.stop(); }

  const net::ChannelBinding& get_channel_binding() const { return connection_->get_channel_binding(); }
  void send_frame(const Bytes& frame) {
    loop_.post([this, frame] { connection_->send(frame); });
  }
  void send_message(const protocol::TraderMessage& message) { send_frame(encode(message)); }

  // Runs `task` on the connection's thread, and waits for it. Returns false if the connection has closed.
  bool run_on_connection(const std::function<void(net::Connection&)>& task) {
    const auto is_open = std::make_shared<std::promise<bool>>();
    std::future<bool> result = is_open->get_future();
    loop_.post([&, is_open] {
      task(*connection_);
      is_open->set_value(!close_cause_);
    });
    return result.get();
  }

  void discard_messages() {
    const std::lock_guard lock(mutex_);
    messages_.clear();
  }

  // Returns the next message of this type, and discards those before it.
  template <class Message>
  Message receive_message() {
    const auto is_expected = [](const auto& message) { return std::holds_alternative<Message>(message); };
    wait_for([&] { return std::ranges::any_of(messages_, is_expected); });
    const std::lock_guard lock(mutex_);
    const auto position = std::ranges::find_if(messages_, is_expected);
    Message message = std::get<Message>(*position);
    messages_.erase(messages_.begin(), position + 1);
    return message;
  }

  std::string wait_for_close() {
    wait_for([&] { return close_cause_.has_value(); });
    return *close_cause_;
  }

 private:
  void on_frame(ByteView frame) {
    const std::lock_guard lock(mutex_);
    messages_.push_back(require_value(decode<protocol::ValidatorMessage>(frame)));
  }

  void on_close(const net::CloseCause& cause) {
    const std::lock_guard lock(mutex_);
    close_cause_ = cause.message;
  }

  void wait_for(const std::function<bool()>& condition) {
    wait_until(default_timeout, [&] {
      const std::lock_guard lock(mutex_);
      return condition() || close_cause_;
    });
    const std::lock_guard lock(mutex_);
    if (!condition()) throw std::runtime_error("the expected reply did not come: " + close_cause_.value_or("timeout"));
  }

  net::SystemRuntime runtime_;
  net::Loop& loop_ = runtime_.create_loop("raw", net::Priority::normal);
  std::mutex mutex_;
  net::ConnectionPtr connection_;
  std::vector<protocol::ValidatorMessage> messages_;
  std::optional<std::string> close_cause_;
};

}  // namespace tuvalo::harness
