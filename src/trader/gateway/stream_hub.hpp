// The WebSocket connections of Binance's streams, and their subscriptions. The user stream is the topic whose name is
// the listen key. Its events are formatted on a runner of their own, so that a block's burst does not delay new orders.
#pragma once

#include <mutex>

#include "gateway/socket_share.hpp"
#include "gateway/views.hpp"
#include "util/task_runner.hpp"

namespace tuvalo::gateway {

class UserStream;

// What the URL of a stream asks for.
struct StreamRequest {
  bool is_combined = false;  // Each event is wrapped as {"stream", "data"}.
  std::vector<std::string> topics{};
  std::vector<std::string> user_event_types{};  // Empty for all.
};

// Reads /ws[/TOPIC..] and /stream, each also under /private, /market and /public. Returns nothing for another path.
std::optional<StreamRequest> parse_stream_request(const net::HttpRequest& request);

// Thread-safe. All accounts share it.
class StreamHub {
 public:
  explicit StreamHub(size_t max_socket_count, bool has_reference_venue = false)
      : socket_table_(max_socket_count, SIZE_MAX), has_reference_venue_(has_reference_venue) {}

  // The connection counts toward the limits of `owner`, or else of the first listen key that it subscribes to.
  [[nodiscard]] ApiResult<> accept(const StreamRequest& request, net::HttpResponder& responder,
                                   UserStream* owner = nullptr);
  // The WebSocket API's sockets are in it too.
  net::ConnectionTable& get_socket_table() { return socket_table_; }

  // Those with a subscriber.
  std::set<std::string> list_market_topics() const;
  void publish(const std::string& topic, const json::value& event);

 private:
  friend class UserStream;

  struct Connection {
    // Calls of send() and close() that precede set_socket() take effect then.
    void set_socket(std::shared_ptr<net::WebSocket> opened);
    void send(std::string message);
    void close();

    StreamRequest request;
    // `mutex_` guards these four. Each market topic counts toward the owner's limit or toward the shared one.
    std::set<std::string> topics;
    UserStream* owner = nullptr;
    size_t owned_topic_count = 0;
    size_t shared_topic_count = 0;
    std::mutex socket_mutex;  // Guards the rest.
    std::optional<SocketShare> share;
    std::shared_ptr<net::WebSocket> socket;
    std::vector<std::string> unsent_messages;
    bool is_closed = false;
  };
  using ConnectionPtr = std::shared_ptr<Connection>;

  using Subscribers = std::set<ConnectionPtr>;

  ApiResult<> subscribe(const ConnectionPtr& connection, const std::vector<std::string>& topics);
  void unsubscribe(const ConnectionPtr& connection, const std::vector<std::string>& topics);
  // Needs `mutex_`.
  ApiResult<> count_market_topics(Connection& connection, size_t topic_count);
  void update_share(Connection& connection);
  ApiResult<json::value> run_command(const ConnectionPtr& connection, const SocketRequest& command);
  // Needs `mutex_`. The lookup is by a hash, so its duration does not show a key's prefix.
  UserStream* find_user_stream(const std::string& listen_key) const;
  static void send_event(const Subscribers& subscribers, const std::string& topic, const json::value& event);

  net::ConnectionTable socket_table_;
  bool has_reference_venue_;
  mutable std::mutex mutex_;
  std::map<std::string, Subscribers> market_subscribers_;  // No set is empty.
  size_t shared_topic_count_ = 0;
  std::map<crypto::Hash, UserStream*> user_streams_;
};

// One account's stream. Thread-safe.
class UserStream {
 public:
  // The key follows from `api_secret` and never expires, so a bot's connection resumes after a restart.
  UserStream(StreamHub& hub, std::string_view api_secret, TaskRunner& runner, const Clock& clock);

  // Returns false if the hub has another stream with this listen key.
  [[nodiscard]] bool add_to_hub();
  // Also closes the stream's connections.
  void remove_from_hub();

  const std::string& get_listen_key() const { return listen_key_; }
  bool has_user_connections() const;
  void close_user_connections();
  // An error closes the user stream, after the events published so far, and answers each new subscription to it.
  void set_user_stream_error(std::optional<ApiError> error);
  void publish_changes(std::vector<AccountChange> account_changes, std::vector<OrderChange> order_changes,
                       MarketsPtr markets);
  void publish(const json::value& event);

 private:
  friend class StreamHub;

  StreamHub::Subscribers copy_subscribers() const;

  StreamHub& hub_;
  std::string listen_key_;
  TaskRunner& runner_;
  const Clock& clock_;
  // The hub's mutex guards these three.
  size_t market_topic_count_ = 0;
  StreamHub::Subscribers subscribers_;
  std::optional<ApiError> error_ = ApiError{ErrorCode::unavailable, "The gateway is starting."};
};

}  // namespace tuvalo::gateway
