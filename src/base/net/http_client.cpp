#include <boost/asio/connect.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <future>

#include "net/http.hpp"
#include "net/http_parser.hpp"
#include "net/resolver.hpp"
#include "net/trust_store.hpp"

namespace tuvalo::net {

namespace http = boost::beast::http;
using Request = http::request<http::string_body>;

constexpr size_t max_header_bytes = 64 << 10;
constexpr size_t read_bytes = 64 << 10;
constexpr unsigned min_final_status = 200;
constexpr unsigned min_error_status = 300;

using SteadyClock = std::chrono::steady_clock;

// Each step is an asynchronous operation that is run until the deadline, because Asio's blocking calls have no timeout.
struct HttpClient::State {
  Result<Url> url;
  HttpClientOptions options;
  asio::io_context context{1};
  Resolver resolver = Resolver();
  Tcp::socket socket{context};
  std::optional<asio::ssl::context> tls_context;
  std::optional<asio::ssl::stream<Tcp::socket&>> tls_stream;
  std::function<bool()> is_cancelled;
  std::optional<Duration> round_trip;  // the shortest time that connecting has taken
  // These three concern the current request.
  SteadyClock::time_point start_time;
  size_t body_byte_count = 0;
  bool has_exceeded_body_limit = false;

  // Of a step that starts now.
  SteadyClock::time_point compute_deadline() const {
    const Duration path_delay = 2 * round_trip.value_or(Duration());
    const Duration body_duration = Duration(1s) * body_byte_count / HttpClientOptions::min_body_bytes_per_second;
    return std::min(SteadyClock::now() + options.timeout + path_delay,
                    start_time + options.max_duration.value_or(options.timeout + 2 * path_delay + body_duration));
  }

  void disconnect() {
    ErrorCode ignored;
    socket.close(ignored);  // NOLINT(bugprone-unused-return-value)
  }

  Result<> refuse_body(size_t max_body_bytes) {
    has_exceeded_body_limit = true;
    return make_error("the body exceeds its limit of {} bytes", max_body_bytes);
  }

  template <class Start>
  Result<> run_operation(const Start& start) {
    std::optional<ErrorCode> outcome;
    start([&outcome](ErrorCode error, const auto&...) { outcome = error; });
    context.restart();
    context.run_until(compute_deadline());
    if (!outcome) {
      disconnect();
      context.restart();
      context.run();
      if (body_byte_count > 0) return make_error("timeout: the body is too slow or has stalled");
      return make_error("timeout after {} ms", options.timeout / 1ms);
    }
    if (*outcome == http::error::body_limit) return refuse_body(options.max_body_bytes);
    if (*outcome) return make_error("{}", outcome->message());
    return {};
  }

  // An idle connection has nothing to read, unless the server has closed it.
  bool is_connection_reusable() {
    char byte = 0;
    return socket.is_open() && recv(socket.native_handle(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) < 0 && errno == EAGAIN;
  }

  Result<std::vector<Tcp::endpoint>> resolve_host() {
    const auto promise = std::make_shared<std::promise<Result<std::vector<Tcp::endpoint>>>>();
    auto future = promise->get_future();
    resolver.resolve(url->address, [promise](const std::vector<Tcp::endpoint>& endpoints, ErrorCode error) {
      if (error) return promise->set_value(make_error("{}", error.message()));
      promise->set_value(endpoints);
    });
    if (future.wait_until(compute_deadline()) == std::future_status::ready) return future.get();
    return make_error("timeout after {} ms in the name lookup", options.timeout / 1ms);
  }

  Result<> connect() {
    disconnect();
    const std::vector<Tcp::endpoint> endpoints = TUVALO_TRY(resolve_host());
    const SteadyClock::time_point connect_time = SteadyClock::now();
    TUVALO_TRY(run_operation([&](auto on_finish) { asio::async_connect(socket, endpoints, on_finish); }));
    const auto duration = std::chrono::duration_cast<Duration>(SteadyClock::now() - connect_time);
    round_trip = std::min(round_trip.value_or(duration), duration);
    ErrorCode ignored;
    socket.set_option(Tcp::no_delay(true), ignored);  // NOLINT(bugprone-unused-return-value)
    return url->is_https ? start_tls() : Result<>();
  }

  Result<> start_tls() {
    if (!tls_context) {
      tls_context.emplace(asio::ssl::context::tls_client);
      tls_context->set_default_verify_paths();
      if (const auto bundle = find_certificate_bundle("/")) {
        ErrorCode ignored;
        tls_context->load_verify_file(*bundle, ignored);  // NOLINT(bugprone-unused-return-value)
      }
      tls_context->set_verify_mode(asio::ssl::verify_peer);
    }
    tls_stream.emplace(socket, *tls_context);
    tls_stream->set_verify_callback(asio::ssl::host_name_verification(url->address.host));
    SSL_set_tlsext_host_name(tls_stream->native_handle(), url->address.host.c_str());
    return run_operation(
        [&](auto on_finish) { tls_stream->async_handshake(asio::ssl::stream_base::client, on_finish); });
  }

  template <class Stream>
  Result<HttpResponse> exchange_messages(Stream& stream, const Request& request) {
    TUVALO_TRY(run_operation([&](auto on_finish) { http::async_write(stream, request, on_finish); }));
    boost::beast::flat_buffer buffer = make_read_buffer(max_header_bytes, read_bytes);
    // Any number of informational replies may precede the final one (RFC 9110, section 15.2). The deadline bounds them.
    for (;;) {
      Result<HttpResponse> response = read_response(stream, buffer, request);
      if (!response || response->status >= min_final_status) return response;
    }
  }

  template <class Stream>
  Result<> read_message(Stream& stream, boost::beast::flat_buffer& buffer, BoundedParser<false>& parser) {
    TUVALO_TRY(run_operation([&](auto on_finish) { http::async_read_header(stream, buffer, parser, on_finish); }));
    parser.eager(true);
    const bool is_error = parser.get().result_int() >= min_error_status;
    while (!parser.is_done()) {
      if (is_cancelled && is_cancelled()) return make_error("the request was cancelled");
      TUVALO_TRY(run_operation([&](auto on_finish) { http::async_read_some(stream, buffer, parser, on_finish); }));
      body_byte_count = parser.get().body().size();
      if (is_error && body_byte_count > HttpClientOptions::max_error_body_bytes)
        return refuse_body(HttpClientOptions::max_error_body_bytes);
    }
    return {};
  }

  template <class Stream>
  Result<HttpResponse> read_response(Stream& stream, boost::beast::flat_buffer& buffer, const Request& request) {
    BoundedParser<false> parser(max_header_bytes, options.max_body_bytes);
    parser.skip(request.method() == http::verb::head);
    const Result<> read = read_message(stream, buffer, parser);

    http::response<http::string_body> message = parser.release();
    // The status and headers of an error reply, such as Retry-After, apply even if its body is oversized or stalls.
    if (!read && message.result_int() < min_error_status) return tl::unexpected(read.error());
    has_exceeded_body_limit = false;
    if (!read) message.body().clear();
    if (!read || !message.keep_alive()) disconnect();
    HttpResponse response{message.result_int(), message[http::field::content_type], std::move(message.body())};
    for (const auto& field : message) response.headers.emplace_back(field.name_string(), field.value());
    return response;
  }

  Result<HttpResponse> send_request(const Request& request) {
    start_time = SteadyClock::now();
    body_byte_count = 0;
    has_exceeded_body_limit = false;
    if (!is_connection_reusable()) TUVALO_TRY(connect());
    return url->is_https ? exchange_messages(*tls_stream, request) : exchange_messages(socket, request);
  }
};

HttpClient::HttpClient(std::string_view base_url, HttpClientOptions options)
    : state_(new State{.url = parse_url(base_url), .options = options}) {}
HttpClient::HttpClient(HttpClient&&) noexcept = default;
HttpClient& HttpClient::operator=(HttpClient&&) noexcept = default;
HttpClient::~HttpClient() = default;

HttpClientOptions& HttpClient::edit_options() { return state_->options; }
void HttpClient::set_cancellation_check(std::function<bool()> is_cancelled) {
  state_->is_cancelled = std::move(is_cancelled);
}
bool HttpClient::has_exceeded_body_limit() const { return state_->has_exceeded_body_limit; }

Result<HttpResponse> HttpClient::send_request(std::string_view method, std::string_view target, std::string_view body,
                                              const HttpFields& headers) {
  if (!state_->url) return tl::unexpected(state_->url.error());
  const Url& url = *state_->url;
  std::string full_target = url.target;
  if (full_target.ends_with('/') && target.starts_with('/')) full_target.pop_back();
  full_target += target;
  if (!full_target.starts_with('/')) full_target.insert(0, "/");

  const std::string authority = to_string(url.address);
  const bool has_default_port = url.address.port == (url.is_https ? 443 : 80);
  Request request;
  request.method_string(method);
  request.target(full_target);
  request.set(http::field::host, has_default_port ? authority.substr(0, authority.rfind(':')) : authority);
  request.set(http::field::user_agent, "tuvalo");
  if (!body.empty()) request.set(http::field::content_type, "application/json");
  for (const auto& [name, value] : headers) request.set(name, value);
  request.body() = body;
  request.prepare_payload();

  Result<HttpResponse> response = state_->send_request(request);
  if (response) return response;
  state_->disconnect();
  // The query may hold a credential, so the message leaves it out.
  return make_error("{} {}://{}{} failed: {}", method, url.is_https ? "https" : "http", authority,
                    full_target.substr(0, full_target.find('?')), response.error().message);
}

}  // namespace tuvalo::net
