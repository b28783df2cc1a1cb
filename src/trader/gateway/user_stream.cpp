#include "gateway/user_stream.hpp"

#include <boost/json/serialize.hpp>

namespace tuvalo::gateway {

UserStream::UserStream(std::string_view api_secret, TaskRunner& runner, const Clock& clock)
    : listen_key_(to_hex(crypto::compute_tagged_hash("tuvalo/listen-key", to_bytes(api_secret)))),
      runner_(runner),
      clock_(clock) {}

ApiResult<> UserStream::accept(std::string_view listen_key, net::HttpResponder& responder) {
  if (!crypto::is_equal_in_constant_time(to_bytes(listen_key), to_bytes(listen_key_))) {
    return make_api_error(ErrorCode::invalid_listen_key, "This listenKey does not exist.");
  }
  if (!responder.is_websocket_upgrade()) return make_api_error(ErrorCode::unsupported, "Expected a WebSocket upgrade.");
  const auto opened = std::make_shared<std::shared_ptr<net::WebSocket>>();
  const auto on_open = [this, opened](std::shared_ptr<net::WebSocket> socket) {
    const std::lock_guard lock(mutex_);
    sockets_.push_back(*opened = std::move(socket));
  };
  const auto on_close = [this, opened] {
    const std::lock_guard lock(mutex_);
    std::erase(sockets_, std::exchange(*opened, nullptr));
  };
  responder.accept_websocket({.on_open = on_open, .on_close = on_close});
  return {};
}

std::vector<std::shared_ptr<net::WebSocket>> UserStream::copy_sockets() const {
  const std::lock_guard lock(mutex_);
  return sockets_;
}

void UserStream::close_connections() {
  for (const auto& socket : copy_sockets()) socket->close();
}

void UserStream::publish(std::vector<OrderChange> order_changes, std::optional<AccountChange> account_change,
                         MarketsPtr markets) {
  runner_.post(
      [this, orders = std::move(order_changes), account = std::move(account_change), markets = std::move(markets)] {
        const auto sockets = copy_sockets();
        const uint64_t now_ms = clock_.get_wall_time_ms();
        const auto send = [&](const json::object& event) {
          const std::string text = json::serialize(event);
          for (const auto& socket : sockets) socket->send(text);
        };
        if (account) send(describe_account_change(*account, *markets, now_ms));
        for (const OrderChange& change : orders) {
          const Market& market = markets->get_market(change.order.terms.market);
          for (const json::object& event : describe_order_change(change, market, now_ms)) send(event);
        }
      });
}

}  // namespace tuvalo::gateway
