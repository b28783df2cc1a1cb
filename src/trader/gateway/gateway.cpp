#include "gateway/gateway.hpp"

#include <spdlog/spdlog.h>

#include "gateway/journal_key.hpp"
#include "gateway/market_data_service.hpp"
#include "gateway/page_routes.hpp"
#include "gateway/request_guard.hpp"
#include "gateway/statement_service.hpp"
#include "gateway/websocket_api.hpp"
#include "launch/genesis_file.hpp"
#include "net/system_runtime.hpp"
#include "wallet/key_file.hpp"

namespace tuvalo::gateway {
namespace {

using ResponderPtr = std::shared_ptr<net::HttpResponder>;

// A request costs a server thread about three times what it costs the account's loop.
constexpr size_t max_http_thread_count = 6;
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
  options.seeds = TUVALO_TRY(read_seeds(config));
  options.promise_path = client::PromisePath::direct;
  options.keeps_hashed_ids = true;
  // A trader has one gateway, so frequent probes cost little, and it notices silence before an order does.
  options.timeouts.idle_probe_delay = options.timeouts.unresolved_probe_delay;
  return options;
}

Result<std::optional<crypto::ViewerKey>> find_viewer_key(const Config& config, const wallet::KeyFile& key_file) {
  if (const auto* keys = std::get_if<crypto::TraderKeys>(&key_file)) return keys->viewer_key;
  if (!config.viewer_key_file) return std::nullopt;
  const std::string path = config.viewer_key_file->string();
  const auto key = crypto::parse_viewer_key(TUVALO_TRY(launch::read_text_file(path, launch::FileAccess::owner_only)));
  if (!key) return make_error("{}: {}", path, key.error().message);
  if (key->account_id != wallet::get_signer(key_file).account)
    return make_error("{} is for another account than key_file", path);
  return *key;
}

Result<crypto::SigningKey> read_previous_key(const Config& config) {
  if (!config.previous_key_file) return make_error("it is not set");
  const Path passphrase_path = config.previous_passphrase_file.value_or(config.passphrase_file.value_or(Path()));
  return wallet::get_signer(TUVALO_TRY(wallet::read_key_file(*config.previous_key_file, passphrase_path))).key;
}

// The next start can then do without the configured seeds.
void store_validators(const Path& data_directory, const client::ChainVerifier& verifier) {
  const protocol::CommitteePtr committee = verifier.get_latest_committee();
  std::vector<net::Address> addresses;
  for (const protocol::ValidatorInfo& validator : committee->get_validators()) {
    if (const auto address = net::parse_address(validator.addresses.client)) addresses.push_back(*address);
  }
  const Result<> written = write_known_validators(data_directory, std::move(addresses));
  if (!written) spdlog::warn("{}", written.error().message);
}

// The observer comes first, and then the validators from a random one on.
std::vector<std::string> list_node_urls(const Config& config, const client::ChainVerifier& verifier) {
  const protocol::CommitteePtr committee = verifier.get_latest_committee();
  std::vector<std::string> urls;
  for (const protocol::ValidatorInfo& validator : committee->get_validators())
    urls.push_back("http://" + validator.addresses.http);
  const auto first_index = static_cast<ptrdiff_t>(crypto::get_system_random().generate_u64() % urls.size());
  std::ranges::rotate(urls, urls.begin() + first_index);
  if (config.observer_url) urls.insert(urls.begin(), *config.observer_url);
  return urls;
}

void send_result(const ResponderPtr& responder, ApiResult<ReplyBody> result) {
  if (!result || !result->is_deferred()) return responder->reply(make_response(build_result(std::move(result))));
  responder->post(
      [responder, body = std::move(*result)]() mutable { responder->reply(make_response(std::move(body).build())); });
}

class Dispatcher {
 public:
  Dispatcher(const Options& options, const Credentials& credentials, Router& router, StreamHub& streams,
             const Clock& clock)
      : options_(options), credentials_(credentials), router_(router), streams_(streams), clock_(clock) {}

  void handle(const net::HttpRequest& request, const ResponderPtr& responder) const {
    if (const ApiResult<> started = dispatch(request, responder); !started) {
      send_result(responder, tl::unexpected(started.error()));
    }
  }

 private:
  ApiResult<> dispatch(const net::HttpRequest& request, const ResponderPtr& responder) const {
    TUVALO_TRY(check_host_and_origin(request));
    const Route* route = router_.find_route(fmt::format("{} {}", request.method, request.path));
    if (route == nullptr) return serve_other_path(request, *responder);

    const Access access = route->access;
    if (access != Access::open) TUVALO_TRY(check_api_key(request, credentials_));
    if (access == Access::signature) TUVALO_TRY(check_signature(request, credentials_));
    Parameters parameters = TUVALO_TRY(Parameters::parse_request(request));
    if (access == Access::signature) TUVALO_TRY(check_timestamp(parameters, clock_.get_wall_time_ms()));
    router_.start(*route, std::move(parameters), std::bind_front(send_result, responder));
    return {};
  }

  ApiResult<> serve_other_path(const net::HttpRequest& request, net::HttpResponder& responder) const {
    if (const auto stream = parse_stream_request(request)) {
      TUVALO_TRY(check_stream_parameters(request.query, stream->user_event_types));
      return streams_.accept(*stream, responder);
    }
    if (request.path == websocket_api_path) {
      TUVALO_TRY(check_known_parameters(TUVALO_TRY(Parameters::parse_request(request)), {}));
      return accept_websocket(responder, make_websocket_api_handlers(router_, credentials_, clock_));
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
  const Credentials& credentials_;
  Router& router_;
  StreamHub& streams_;
  const Clock& clock_;
};

net::HttpServerOptions make_server_options(const Config& config) {
  const auto make_error_response = [](unsigned status, const std::string& cause) {
    const ErrorCode code = status == 504 ? ErrorCode::outcome_unknown : ErrorCode::malformed_parameter;
    net::HttpResponse response = make_response(make_api_error(code, "{}", cause));
    response.status = status;
    return response;
  };
  return {.address = config.listen,
          .thread_count = std::clamp<size_t>(net::get_available_core_count() / 2, 2, max_http_thread_count),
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
  const Credentials credentials = TUVALO_TRY(read_or_create_credentials(config.data_directory, config.key_file));
  const Path journal_directory = config.data_directory / "journal";
  const crypto::SecretKey journal_key =
      TUVALO_TRY(load_journal_key(journal_directory, signer.key, [&] { return read_previous_key(config); }));
  AccountIdentity identity{signer.account, client_options.verifier->get_chain_id(), {}, config.genesis_file};
  if (std::holds_alternative<crypto::TraderKeys>(key_file)) identity.account_key_file = config.key_file;

  net::ShutdownSignal shutdown;
  net::SystemRuntime runtime;
  const Clock& clock = runtime.get_clock();
  net::Loop& loop = runtime.create_loop("account", net::Priority::latency_critical);
  net::Loop& query_loop = runtime.create_loop("query", net::Priority::normal);
  net::Loop& backfill_loop = runtime.create_loop("backfill", net::Priority::background);
  const JournalEnvironment disk{storage::get_posix_file_system(),
                                runtime.create_loop("sync", net::Priority::latency_critical),
                                runtime.create_loop("compaction", net::Priority::background)};
  StreamHub streams(credentials.api_secret, runtime.create_loop("stream", net::Priority::normal), clock);
  MarketDataService market_data(disk, query_loop, clock, streams);
  StatementService statement(runtime.create_loop("statement", net::Priority::normal),
                             client_options.verifier->get_chain_id(), config.observer_url, viewer_key);

  Result<> result;
  std::optional<Router> router;
  std::unique_ptr<net::HttpServer> server;
  const auto on_ready = [&] {
    store_validators(config.data_directory, *client_options.verifier);
    query_loop.post([&, urls = list_node_urls(config, *client_options.verifier)] {
      market_data.start_backfill(backfill_loop, urls);
    });
    router->set_ready();
    spdlog::info("the gateway listens on {}", to_string(server->get_address()));
    if (options.on_ready) options.on_ready(server->get_address(), credentials);
  };
  const auto on_failure = [&](const Error& error) {
    result = tl::unexpected(error);
    shutdown.request_shutdown();
  };
  const auto on_markets = [&](const MarketsPtr& markets) {
    query_loop.post([&market_data, markets] { market_data.on_markets(markets); });
  };
  const auto on_connection_error = [&](const Error& error) { router->set_connection_error(error); };
  AccountService account({loop, disk, clock, streams, statement, on_markets, on_ready, on_failure, on_connection_error},
                         config.request_timeout);
  router.emplace(Services{account, streams, statement, identity, query_loop, market_data}, loop, clock);
  server = TUVALO_TRY(net::start_http_server(
      make_server_options(config),
      std::bind_front(&Dispatcher::handle, Dispatcher(options, credentials, *router, streams, clock))));
  Result<> started = market_data.start(config.data_directory / "markets").and_then([&] {
    return account.start(journal_directory, journal_key, client_options, signer.key, signer.account);
  });
  if (started) shutdown.wait();
  runtime.stop();
  server.reset();
  if (!started) return started;
  return result ? account.stop() : result;
}

}  // namespace tuvalo::gateway
