#include "gateway/stream_hub.hpp"

#include <boost/algorithm/string/split.hpp>
#include <boost/json/serialize.hpp>

#include "gateway/market_topic.hpp"
#include "gateway/reference_venue.hpp"

namespace tuvalo::gateway {
namespace {

constexpr size_t max_topic_count = 1'024;
// Of all connections. Market streams need no API key, and each costs memory and time on a thread that accounts share.
constexpr size_t max_shared_topic_count = 262'144;
// An account's connections have this many more, whatever the others use.
constexpr size_t max_owned_topic_count = 4'096;
constexpr size_t max_user_connection_count = 256;

std::vector<std::string> split_names(std::string_view text) {
  std::vector<std::string> names;
  boost::split(names, text, [](char character) { return character == '/' || character == ','; });
  std::erase(names, "");
  return names;
}

bool is_market_topic(const std::string& topic) { return topic.find_first_of("@!") != std::string::npos; }

crypto::Hash hash_listen_key(const std::string& listen_key) {
  return crypto::compute_tagged_hash("tuvalo/listen-key-index", to_bytes(listen_key));
}

}  // namespace

std::optional<StreamRequest> parse_stream_request(const net::HttpRequest& request) {
  std::string_view path = request.path;
  for (const std::string_view category : {"/private/", "/market/", "/public/"}) {
    if (request.path.starts_with(category)) path.remove_prefix(category.size() - 1);
  }
  StreamRequest stream{.is_combined = path == "/stream"};
  if (!stream.is_combined && path != "/ws" && !path.starts_with("/ws/")) return std::nullopt;
  std::string topics(stream.is_combined ? "" : path.substr(std::string_view("/ws").size()));
  // ccxt numbers its connections in the path.
  if (topics.find_first_not_of("/0123456789") == std::string::npos) topics.clear();
  std::string event_types;
  for (const auto& [name, value] : request.query) {
    if (name == "streams" || name == "listenKey") topics += "/" + value;
    if (name == "events") event_types += "/" + value;
  }
  stream.topics = split_names(topics);
  stream.user_event_types = split_names(event_types);
  return stream;
}

void StreamHub::Connection::set_socket(std::shared_ptr<net::WebSocket> opened) {
  const std::lock_guard lock(socket_mutex);
  socket = std::move(opened);
  for (std::string& message : std::exchange(unsent_messages, {})) socket->send(std::move(message));
  if (is_closed) socket->close();
}

void StreamHub::Connection::send(std::string message) {
  const std::lock_guard lock(socket_mutex);
  if (is_closed) return;
  socket ? socket->send(std::move(message)) : unsent_messages.push_back(std::move(message));
}

void StreamHub::Connection::close() {
  const std::lock_guard lock(socket_mutex);
  is_closed = true;
  if (socket) socket->close();
}

ApiResult<> StreamHub::accept(const StreamRequest& request, net::HttpResponder& responder, UserStream* owner) {
  const auto connection = std::make_shared<Connection>();
  connection->owner = owner;
  connection->share.emplace(socket_table_);
  connection->request = request;
  const auto on_close = [this, connection] {
    std::unique_lock lock(mutex_);
    const std::vector<std::string> topics(connection->topics.begin(), connection->topics.end());
    lock.unlock();
    unsubscribe(connection, topics);
    const std::lock_guard socket_lock(connection->socket_mutex);
    connection->share->release();
  };
  // If the handshake fails, the handlers are destroyed without a call.
  const std::shared_ptr<void> registration(nullptr, [connection, on_close](void* /*unused*/) {
    if (!connection->socket) on_close();
  });
  // The client can see the end of the handshake before on_open runs, so events are collected from here on.
  TUVALO_TRY(subscribe(connection, request.topics));
  const auto on_open = [this, connection, registration](std::shared_ptr<net::WebSocket> socket) {
    connection->set_socket(std::move(socket));
    update_share(*connection);
  };
  const auto on_message = [this, connection](std::string_view message) {
    const SocketRequest command = parse_socket_request(message);
    const ApiResult<json::value> result = run_command(connection, command);
    update_share(*connection);
    json::object reply;
    reply[result ? "result" : "error"] = result ? *result : describe_error(result.error());
    reply["id"] = command.id;
    connection->send(json::serialize(reply));
  };
  return accept_websocket(responder, {on_open, on_message, on_close});
}

void StreamHub::update_share(Connection& connection) {
  std::unique_lock lock(mutex_);
  const std::string owner = connection.owner != nullptr ? connection.owner->get_listen_key() : "";
  lock.unlock();
  const std::lock_guard socket_lock(connection.socket_mutex);
  connection.share->set_owner(connection.socket, owner);
}

ApiResult<> StreamHub::count_market_topics(Connection& connection, size_t topic_count) {
  UserStream* owner = connection.owner;
  const size_t owned_count =
      owner != nullptr ? std::min(topic_count, max_owned_topic_count - owner->market_topic_count_) : 0;
  const size_t shared_count = topic_count - owned_count;
  if (shared_topic_count_ + shared_count > max_shared_topic_count) {
    return make_api_error(ErrorCode::too_many_requests,
                          "All connections together can have at most {} market streams, and those with an API key or "
                          "a listen key {} more for each account.",
                          max_shared_topic_count, max_owned_topic_count);
  }
  if (owner != nullptr) owner->market_topic_count_ += owned_count;
  connection.owned_topic_count += owned_count;
  shared_topic_count_ += shared_count;
  connection.shared_topic_count += shared_count;
  return {};
}

UserStream* StreamHub::find_user_stream(const std::string& listen_key) const {
  const auto found = user_streams_.find(hash_listen_key(listen_key));
  return found != user_streams_.end() ? found->second : nullptr;
}

ApiResult<> StreamHub::subscribe(const ConnectionPtr& connection, const std::vector<std::string>& topics) {
  const std::set<std::string> added(topics.begin(), topics.end());
  const auto make_limit_error = [] {
    return make_api_error(ErrorCode::too_many_requests, "A connection can have at most {} streams.", max_topic_count);
  };
  if (added.size() > max_topic_count) return make_limit_error();
  for (const std::string& topic : topics) {
    if (is_market_topic(topic) && TUVALO_TRY(parse_market_topic(topic)).needs_book() && !has_reference_venue_)
      return make_missing_venue_error();
  }
  const std::lock_guard lock(mutex_);
  size_t new_market_topic_count = 0;
  for (const std::string& topic : added) {
    const bool is_new = !connection->topics.contains(topic);
    if (is_market_topic(topic)) {
      new_market_topic_count += is_new ? 1 : 0;
      continue;
    }
    UserStream* stream = find_user_stream(topic);
    if (stream == nullptr) return make_api_error(ErrorCode::invalid_listen_key, "This listenKey does not exist.");
    if (stream->error_) return tl::unexpected(*stream->error_);
    if (is_new && stream->subscribers_.size() >= max_user_connection_count) {
      return make_api_error(ErrorCode::too_many_requests, "A listenKey can have at most {} connections.",
                            max_user_connection_count);
    }
    if (connection->owner == nullptr) connection->owner = stream;
  }
  std::set<std::string> merged = connection->topics;
  merged.insert(added.begin(), added.end());
  if (merged.size() > max_topic_count) return make_limit_error();
  TUVALO_TRY(count_market_topics(*connection, new_market_topic_count));
  connection->topics = std::move(merged);
  for (const std::string& topic : added)
    (is_market_topic(topic) ? market_subscribers_[topic] : find_user_stream(topic)->subscribers_).insert(connection);
  return {};
}

void StreamHub::unsubscribe(const ConnectionPtr& connection, const std::vector<std::string>& topics) {
  const std::lock_guard lock(mutex_);
  for (const std::string& topic : topics) {
    if (connection->topics.erase(topic) == 0) continue;
    if (const auto found = market_subscribers_.find(topic); found != market_subscribers_.end()) {
      found->second.erase(connection);
      const bool is_shared = connection->shared_topic_count > 0;
      --(is_shared ? connection->shared_topic_count : connection->owned_topic_count);
      --(is_shared ? shared_topic_count_ : connection->owner->market_topic_count_);
      if (found->second.empty()) market_subscribers_.erase(found);
    } else if (UserStream* stream = find_user_stream(topic)) {
      stream->subscribers_.erase(connection);
    }
  }
}

ApiResult<json::value> StreamHub::run_command(const ConnectionPtr& connection, const SocketRequest& command) {
  if (command.error) return tl::unexpected(*command.error);
  if (command.method == "LIST_SUBSCRIPTIONS") {
    const std::lock_guard lock(mutex_);
    return json::array(connection->topics.begin(), connection->topics.end());
  }
  if (command.method != "SUBSCRIBE" && command.method != "UNSUBSCRIBE") {
    return make_api_error(ErrorCode::unsupported, "The method must be SUBSCRIBE, UNSUBSCRIBE or LIST_SUBSCRIPTIONS.");
  }
  const json::array* names = command.parameters.if_array();
  if (names == nullptr || !std::ranges::all_of(*names, &json::value::is_string)) {
    return make_api_error(ErrorCode::malformed_parameter, "'params' must be an array of stream names.");
  }
  std::vector<std::string> topics;
  for (const json::value& name : *names) topics.emplace_back(name.get_string());
  if (command.method == "SUBSCRIBE") return subscribe(connection, topics).map([] { return json::value(); });
  unsubscribe(connection, topics);
  return json::value();
}

std::set<std::string> StreamHub::list_market_topics() const {
  const std::lock_guard lock(mutex_);
  std::set<std::string> topics;
  for (const auto& [topic, subscribers] : market_subscribers_) topics.insert(topic);
  return topics;
}

void StreamHub::publish(const std::string& topic, const json::value& event) {
  std::unique_lock lock(mutex_);
  const auto found = market_subscribers_.find(topic);
  const Subscribers subscribers = found != market_subscribers_.end() ? found->second : Subscribers();
  lock.unlock();
  send_event(subscribers, topic, event);
}

void StreamHub::send_event(const Subscribers& subscribers, const std::string& topic, const json::value& event) {
  const std::string text = json::serialize(event);
  for (const ConnectionPtr& connection : subscribers) {
    const std::vector<std::string>& types = connection->request.user_event_types;
    if (!types.empty() && !is_market_topic(topic) &&
        std::ranges::count(types, std::string_view(event.at("e").get_string())) == 0) {
      continue;
    }
    connection->send(connection->request.is_combined
                         ? fmt::format(R"({{"stream":{},"data":{}}})", json::serialize(json::string_view(topic)), text)
                         : text);
  }
}

UserStream::UserStream(StreamHub& hub, std::string_view api_secret, TaskRunner& runner, const Clock& clock)
    : hub_(hub),
      listen_key_(to_hex(crypto::compute_tagged_hash("tuvalo/listen-key", to_bytes(api_secret)))),
      runner_(runner),
      clock_(clock) {}

bool UserStream::add_to_hub() {
  const std::lock_guard lock(hub_.mutex_);
  return hub_.user_streams_.emplace(hash_listen_key(listen_key_), this).second;
}

void UserStream::remove_from_hub() {
  std::unique_lock lock(hub_.mutex_);
  hub_.user_streams_.erase(hash_listen_key(listen_key_));
  const StreamHub::Subscribers subscribers = std::exchange(subscribers_, {});
  lock.unlock();
  for (const StreamHub::ConnectionPtr& connection : subscribers) connection->close();
}

StreamHub::Subscribers UserStream::copy_subscribers() const {
  const std::lock_guard lock(hub_.mutex_);
  return subscribers_;
}

void UserStream::close_user_connections() {
  for (const StreamHub::ConnectionPtr& connection : copy_subscribers()) connection->close();
}

bool UserStream::has_user_connections() const {
  const std::lock_guard lock(hub_.mutex_);
  return !error_ && !subscribers_.empty();
}

void UserStream::set_user_stream_error(std::optional<ApiError> error) {
  std::unique_lock lock(hub_.mutex_);
  const bool is_new_error = error && !error_;
  error_ = std::move(error);
  lock.unlock();
  if (is_new_error) runner_.post([this] { close_user_connections(); });
}

void UserStream::publish(const json::value& event) { StreamHub::send_event(copy_subscribers(), listen_key_, event); }

void UserStream::publish_changes(std::vector<AccountChange> account_changes, std::vector<OrderChange> order_changes,
                                 MarketsPtr markets) {
  runner_.post(
      [this, accounts = std::move(account_changes), orders = std::move(order_changes), markets = std::move(markets)] {
        const uint64_t now_ms = clock_.get_wall_time_ms();
        for (const AccountChange& change : accounts) publish(describe_account_change(change, *markets, now_ms));
        for (const OrderChange& change : orders) {
          const Market& market = markets->get_market(change.order.terms.market);
          for (json::object& event : describe_order_change(change, market, now_ms)) publish(std::move(event));
        }
      });
}

}  // namespace tuvalo::gateway
