#include "gateway/gateway.hpp"

#include <spdlog/spdlog.h>

#include "gateway/page_routes.hpp"
#include "gateway/request_guard.hpp"
#include "gateway/routes.hpp"
#include "gateway/statement_service.hpp"
#include "launch/genesis_file.hpp"
#include "net/system_runtime.hpp"
#include "wallet/key_file.hpp"

namespace tuvalo::gateway {
namespace {

using ResponderPtr = std::shared_ptr<net::HttpResponder>;

constexpr size_t http_thread_count = 2;
// Each waiting request holds a connection.
constexpr size_t max_connection_count = 16'384;
constexpr size_t max_body_bytes = 128 << 10;

Result<client::ClientOptions> make_client_options(const Config& config) {
  client::ClientOptions options;
  if (config.genesis_file) {
    options.verifier = TUVALO_TRY(
        client::ChainVerifier::create(TUVALO_TRY(launch::read_genesis_file(*config.genesis_file, config.chain_id))));
  } else {
    options.verifier = std::make_shared<client::ChainVerifier>(*config.chain_id);
  }
  if (config.seed) options.seeds.push_back(*config.seed);
  // A trader has one gateway, so frequent probes cost little, and it notices silence before an order does.
  options.timeouts.idle_probe_delay = options.timeouts.unresolved_probe_delay;
  return options;
}

Result<std::optional<crypto::ViewerKey>> find_viewer_key(const Config& config, const wallet::KeyFile& key_file) {
  if (const auto* keys = std::get_if<crypto::TraderKeys>(&key_file)) return keys->viewer_key;
  if (!config.viewer_key_file) return std::nullopt;
  const std::string path = config.viewer_key_file->string();
  const auto key = crypto::parse_viewer_key(TUVALO_TRY(launch::read_text_file(path)));
  if (!key) return make_error("{}: {}", path, key.error().message);
  if (key->account_id != wallet::get_signer(key_file).account)
    return make_error("{} is for another account than key_file", path);
  return *key;
}

// The key of /private/ws?listenKey=K, /private/ws/K or /ws/K.
std::optional<std::string_view> find_listen_key(const net::HttpRequest& request) {
  std::string_view path = request.path;
  if (path.starts_with("/private/")) path.remove_prefix(std::string_view("/private").size());
  if (path == "/ws") return net::find_parameter(request.query, "listenKey").value_or("");
  return path.starts_with("/ws/") ? std::optional(path.substr(4)) : std::nullopt;
}

class Dispatcher {
 public:
  Dispatcher(const Options& options, Credentials credentials, Services services, TaskRunner& loop, const Clock& clock)
      : options_(options), credentials_(std::move(credentials)), services_(services), loop_(loop), clock_(clock) {
    add_order_routes(routes_);
    add_query_routes(routes_);
    add_account_routes(routes_);
    add_page_routes(routes_);
  }

  void set_ready() { is_ready_ = true; }

  void handle(const net::HttpRequest& request, const ResponderPtr& responder) {
    if (const ApiResult<> started = dispatch(request, responder); !started) {
      responder->reply(make_response(tl::unexpected(started.error())));
    }
  }

 private:
  ApiResult<> dispatch(const net::HttpRequest& request, const ResponderPtr& responder) {
    TUVALO_TRY(check_host_and_origin(request));
    if (const auto listen_key = find_listen_key(request)) return services_.stream.accept(*listen_key, *responder);
    const auto route = routes_.find(fmt::format("{} {}", request.method, request.path));
    if (route == routes_.end()) return serve_page(request, *responder);

    const Access access = route->second.access;
    if (access != Access::open) TUVALO_TRY(check_api_key(request, credentials_));
    if (access == Access::signature) TUVALO_TRY(check_signature(request, credentials_));
    Parameters parameters = TUVALO_TRY(Parameters::parse_request(request));
    if (access == Access::signature) TUVALO_TRY(check_timestamp(parameters, clock_.get_wall_time_ms()));
    if (!is_ready_) return make_api_error(ErrorCode::unavailable, "The gateway is connecting and catching up.");

    loop_.post([this, &handler = route->second.handler, parameters = std::move(parameters), responder] {
      const Reply reply = [responder](const ApiResult<json::value>& result) {
        responder->reply(make_response(result));
      };
      if (const ApiResult<> started = handler(services_, parameters, reply); !started)
        reply(tl::unexpected(started.error()));
    });
    return {};
  }

  ApiResult<> serve_page(const net::HttpRequest& request, net::HttpResponder& responder) const {
    if (responder.is_websocket_upgrade()) {
      return make_api_error(ErrorCode::unsupported,
                            "The book is private: the only stream is /private/ws?listenKey=KEY.");
    }
    std::optional<net::HttpResponse> page;
    if (request.method == "GET" && options_.find_page) page = options_.find_page(request.path);
    if (!page) {
      page = make_response(make_api_error(ErrorCode::unsupported, "The gateway has no such endpoint."));
      page->status = 404;
    }
    responder.reply(std::move(*page));
    return {};
  }

  const Options& options_;
  Credentials credentials_;
  Services services_;
  TaskRunner& loop_;
  const Clock& clock_;
  Routes routes_;
  std::atomic<bool> is_ready_ = false;
};

net::HttpServerOptions make_server_options(const Config& config) {
  const auto make_error_response = [](unsigned status, const std::string& cause) {
    const ErrorCode code = status == 504 ? ErrorCode::outcome_unknown : ErrorCode::malformed_parameter;
    net::HttpResponse response = make_response(make_api_error(code, "{}", cause));
    response.status = status;
    return response;
  };
  return {.address = config.listen,
          .thread_count = http_thread_count,
          .priority = net::Priority::latency_critical,
          .max_connection_count = max_connection_count,
          .max_header_bytes = max_body_bytes,
          .max_body_bytes = max_body_bytes,
          .make_error_response = make_error_response};
}

}  // namespace

Result<> run_gateway(const Config& config, const Options& options) {
  const client::ClientOptions client_options = TUVALO_TRY(make_client_options(config));
  const wallet::KeyFile key_file =
      TUVALO_TRY(wallet::read_key_file(config.key_file, config.passphrase_file.value_or(Path())));
  const wallet::TradeKey signer = wallet::get_signer(key_file);
  const std::optional<crypto::ViewerKey> viewer_key = TUVALO_TRY(find_viewer_key(config, key_file));
  const Credentials credentials = TUVALO_TRY(read_or_create_credentials(config.data_directory));
  AccountIdentity identity{signer.account, client_options.verifier->get_chain_id(), {}, config.genesis_file};
  if (std::holds_alternative<crypto::TraderKeys>(key_file)) identity.account_key_file = config.key_file;

  net::ShutdownSignal shutdown;
  net::SystemRuntime runtime;
  const Clock& clock = runtime.get_clock();
  net::Loop& loop = runtime.create_loop("account", net::Priority::latency_critical);
  UserStream stream(credentials.api_secret, runtime.create_loop("stream", net::Priority::normal), clock);
  StatementService statement(runtime.create_loop("statement", net::Priority::normal),
                             client_options.verifier->get_chain_id(), config.observer_url, viewer_key);

  Result<> result;
  std::optional<Dispatcher> dispatcher;
  std::unique_ptr<net::HttpServer> server;
  const auto on_ready = [&] {
    dispatcher->set_ready();
    spdlog::info("the gateway listens on {}", to_string(server->get_address()));
    if (options.on_ready) options.on_ready(server->get_address(), credentials);
  };
  const auto on_failure = [&](const Error& error) {
    result = tl::unexpected(error);
    shutdown.request_shutdown();
  };
  AccountService account(
      {loop, runtime.create_loop("journal", net::Priority::normal), clock, stream, on_ready, on_failure},
      config.request_timeout);
  dispatcher.emplace(options, credentials, Services{account, stream, statement, identity}, loop, clock);
  server = TUVALO_TRY(net::start_http_server(
      make_server_options(config),
      [&](const net::HttpRequest& request, const ResponderPtr& responder) { dispatcher->handle(request, responder); }));
  TUVALO_TRY(account.start(config.data_directory / "journal", client_options, signer.key, signer.account));
  shutdown.wait();
  runtime.stop();
  return result;
}

}  // namespace tuvalo::gateway
