// An HTTP/1.1 and WebSocket server, and a blocking client for tools, behind interfaces that expose no Beast type.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/runtime.hpp"
#include "util/time.hpp"

namespace tuvalo::net {

using HttpFields = std::vector<std::pair<std::string, std::string>>;

// Splits "a=1&b=2" and decodes percent escapes and plus signs. Also reads form bodies.
[[nodiscard]] Result<HttpFields> parse_query(std::string_view query);
[[nodiscard]] Result<std::string> decode_url_component(std::string_view text);
// Percent-encodes everything but unreserved characters (RFC 3986).
std::string encode_url_component(std::string_view text);
// Returns the first value of the header `name`, ignoring letter case.
std::optional<std::string_view> find_header(const HttpFields& headers, std::string_view name);
// Returns the first value of the parameter `name`.
std::optional<std::string_view> find_parameter(const HttpFields& parameters, std::string_view name);
// Fails if `parameters` repeats a name, or has one outside `known_names`.
[[nodiscard]] Result<> check_parameter_names(const HttpFields& parameters, const std::vector<std::string>& known_names);

struct HttpRequest {
  std::string method;     // "GET", "POST", ...
  std::string path;       // Decoded, without the query.
  std::string raw_query;  // As sent, without the question mark.
  HttpFields query;
  HttpFields headers;
  std::string body;
  Address remote_address;
};

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "application/json";
  std::string body;
  HttpFields headers;
};

// Every function may be called from any thread. Releasing it does not close the connection.
class WebSocket {
 public:
  virtual ~WebSocket() = default;
  // Queues a text message. A queue past max_websocket_queued_bytes closes the connection.
  virtual void send(std::string message) = 0;
  // As send(), but the server's thread calls `build_message`.
  virtual void send_deferred(std::function<std::string()> build_message) = 0;
  // Sends what is queued, then closes.
  virtual void close() = 0;
  // Closes without waiting for the client.
  virtual void abort() = 0;
};

// All are optional and run on a server thread, one at a time for one connection.
struct WebSocketHandlers {
  std::function<void(std::shared_ptr<WebSocket> socket)> on_open;
  std::function<void(std::string_view message)> on_message;
  // Called once after on_open, whichever side closed, unless the server stops first.
  std::function<void()> on_close;
};

// Answers one request. Call one of its two actions once, from any thread, at any time, even after the server has
// stopped. A request without an answer after reply_timeout gets status 504.
class HttpResponder {
 public:
  virtual ~HttpResponder() = default;
  virtual void reply(HttpResponse response) = 0;
  virtual bool is_websocket_upgrade() const = 0;
  // Requires is_websocket_upgrade().
  virtual void accept_websocket(WebSocketHandlers handlers) = 0;
  // Runs `task` on the connection's server thread, unless the server has stopped.
  virtual void post(Task task) = 0;
};

// Runs on a server thread and should not block.
using HttpHandler = std::function<void(HttpRequest request, std::shared_ptr<HttpResponder> responder)>;

struct HttpServerOptions {
  Address address;
  size_t thread_count = 1;
  Priority priority = Priority::normal;
  // Past either limit, connections that wait for their clients are reset. See connection_table.hpp.
  size_t max_connection_count = 1024;
  size_t max_unsent_response_bytes = size_t{128} << 20;
  // Also bounds a chunk line and a trailer.
  size_t max_header_bytes = size_t{16} << 10;
  // Also bounds an incoming WebSocket message.
  size_t max_body_bytes = size_t{1} << 20;
  size_t max_websocket_queued_bytes = size_t{16} << 20;
  // For reading one request, waiting for it included, and for writing one response.
  Duration transfer_timeout = 60s;
  Duration reply_timeout = 30s;
  HttpFields common_response_headers{};
  // If set, it runs on a server thread before a request's body is read. A response that it returns ends the connection.
  std::function<std::optional<HttpResponse>(const HttpFields& headers)> refuse_body;
  // Builds the responses that the server itself gives (400, 413, 431, 504). The default is the cause as plain text.
  std::function<HttpResponse(unsigned status, const std::string& cause)> make_error_response;
};

// Destroying the server closes its connections and joins its threads.
class HttpServer {
 public:
  virtual ~HttpServer() = default;
  // The bound address, with the chosen port if port 0 was asked for.
  virtual const Address& get_address() const = 0;
};

[[nodiscard]] Result<std::unique_ptr<HttpServer>> start_http_server(HttpServerOptions options, HttpHandler handler);

struct Url {
  bool is_https = false;
  Address address;
  std::string target;  // The path and query; empty if the URL has neither.
};
[[nodiscard]] Result<Url> parse_url(std::string_view text);

struct HttpClientOptions {
  // A request fails after this long, plus two round trips, without progress.
  Duration timeout = 5s;
  // A longer body fails the request. That of a status from 300 on is left out past this or max_error_body_bytes.
  size_t max_body_bytes = size_t{1} << 20;
  // Bounds one whole request. Without it, a request may take `timeout`, four round trips, and the time of the bytes
  // received so far at min_body_bytes_per_second.
  std::optional<Duration> max_duration{};

  static constexpr size_t max_error_body_bytes = 64 << 10;
  static constexpr size_t min_body_bytes_per_second = 16'000;
};

// Keeps one connection to one server alive, and reconnects as needed. HTTPS servers are checked against the system's
// certificate authorities. Not thread-safe.
class HttpClient {
 public:
  // `base_url` is like "http://127.0.0.1:8080". A path in it prefixes every target. If it is malformed, every request
  // fails with the cause.
  explicit HttpClient(std::string_view base_url, HttpClientOptions options = {});
  HttpClient(HttpClient&&) noexcept;
  HttpClient& operator=(HttpClient&&) noexcept;
  ~HttpClient();

  // A change applies from the next request on.
  HttpClientOptions& edit_options();
  // `is_cancelled` is called between the reads of a body, and true fails the request.
  void set_cancellation_check(std::function<bool()> is_cancelled);
  // Whether the last request failed because of max_body_bytes.
  bool has_exceeded_body_limit() const;

  // An error means that no response arrived; a response of any status is a value.
  [[nodiscard]] Result<HttpResponse> send_request(std::string_view method, std::string_view target,
                                                  std::string_view body = {}, const HttpFields& headers = {});
  [[nodiscard]] Result<HttpResponse> get(std::string_view target) { return send_request("GET", target); }
  // The content type is application/json unless `headers` names another.
  [[nodiscard]] Result<HttpResponse> post(std::string_view target, std::string_view body,
                                          const HttpFields& headers = {}) {
    return send_request("POST", target, body, headers);
  }

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tuvalo::net
