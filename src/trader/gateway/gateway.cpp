#include "gateway/gateway.hpp"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "gateway/account_host.hpp"
#include "gateway/market_data_service.hpp"
#include "gateway/reference_venue.hpp"
#include "gateway/request_guard.hpp"
#include "gateway/websocket_api.hpp"
#include "launch/genesis_file.hpp"
#include "net/system_runtime.hpp"

namespace tuvalo::gateway {
namespace {

using ResponderPtr = std::shared_ptr<net::HttpResponder>;

// A request costs a server thread about three times what it costs the account's loop.
constexpr size_t max_http_thread_count = 6;
// Each waiting request holds a connection.
constexpr size_t max_connection_count = 16'384;
constexpr size_t max_body_bytes = 128 << 10;
// With accounts_directory. These threads mostly wait, and a file system commits concurrent syncs together.
constexpr size_t sync_thread_count = 16;
constexpr size_t compaction_thread_count = 8;
constexpr size_t statement_thread_count = 4;
constexpr Duration scan_interval = 500ms;
// Each account has its own limit, so the client's must not let one account's actions block another's.
constexpr size_t max_shared_pending_order_count = 20'000'000;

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
  if (config.accounts_directory) options.max_pending_order_count = max_shared_pending_order_count;
  // A trader has one gateway, so frequent probes cost little, and it notices silence before an order does.
  options.timeouts.idle_probe_delay = options.timeouts.unresolved_probe_delay;
  return options;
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

std::vector<std::string> list_addresses(const client::ChainVerifier& verifier) {
  const protocol::CommitteePtr committee = verifier.get_latest_committee();
  std::vector<std::string> addresses;
  for (const protocol::ValidatorInfo& validator : committee->get_validators())
    addresses.insert(addresses.end(), {validator.addresses.client, validator.addresses.http});
  return addresses;
}

void send_result(const ResponderPtr& responder, ApiResult<ReplyBody> result) {
  if (!result || !result->is_deferred()) return responder->reply(make_response(build_result(std::move(result))));
  responder->post(
      [responder, body = std::move(*result)]() mutable { responder->reply(make_response(std::move(body).build())); });
}

class Dispatcher {
 public:
  Dispatcher(const Options& options, Router& router, StreamHub& streams, const Clock& clock)
      : options_(options), router_(router), streams_(streams), clock_(clock) {}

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
    ServedAccount* account = TUVALO_TRY(
        router_.find_account(access, net::find_header(request.headers, "X-MBX-APIKEY"), "X-MBX-APIKEY header"));
    if (access == Access::signature) TUVALO_TRY(check_signature(request, account->credentials));
    Parameters parameters = TUVALO_TRY(Parameters::parse_request(request));
    if (access == Access::signature) TUVALO_TRY(check_timestamp(parameters, clock_.get_wall_time_ms()));
    router_.start(*route, account, std::move(parameters), std::bind_front(send_result, responder));
    return {};
  }

  ApiResult<> serve_other_path(const net::HttpRequest& request, net::HttpResponder& responder) const {
    if (const auto stream = parse_stream_request(request)) {
      TUVALO_TRY(check_stream_parameters(request.query, stream->user_event_types));
      ServedAccount* account =
          router_.find_account(Access::api_key, net::find_header(request.headers, "X-MBX-APIKEY"), "")
              .value_or(nullptr);
      return streams_.accept(*stream, responder, account != nullptr ? &account->stream : nullptr);
    }
    if (request.path == websocket_api_path) {
      TUVALO_TRY(check_known_parameters(TUVALO_TRY(Parameters::parse_request(request)), {}));
      return accept_websocket(responder, make_websocket_api_handlers(router_, streams_.get_socket_table(), clock_));
    }
    net::HttpResponse response =
        make_response(make_api_error(ErrorCode::unsupported, "The gateway has no such endpoint."));
    response.status = 404;
    responder.reply(std::move(response));
    return {};
  }

  const Options& options_;
  Router& router_;
  StreamHub& streams_;
  const Clock& clock_;
};

// The other half of the open files is for the journals, since an account stops if it cannot open its journal.
size_t get_connection_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<size_t>(max_connection_count, limit.rlim_cur / 2);
}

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
          .max_connection_count = get_connection_limit(),
          .max_header_bytes = max_body_bytes,
          .max_body_bytes = max_body_bytes,
          .make_error_response = make_error_response};
}

std::vector<TaskRunner*> create_loops(net::Runtime& runtime, std::string_view name, size_t count,
                                      net::Priority priority) {
  std::vector<TaskRunner*> loops(count);
  std::ranges::generate(loops, [&] { return &runtime.create_loop(name, priority); });
  return loops;
}

Platform make_system_platform(const Config& config, const Clock& clock) {
  const auto get_wall_time_us = []() -> uint64_t { return std::chrono::system_clock::now().time_since_epoch() / 1us; };
  const auto open_database = [is_small = config.accounts_directory.has_value()](const Path& directory, bool is_new) {
    return open_rocksdb(directory, is_new, is_small);
  };
  Platform platform{
      clock, get_wall_time_us, crypto::get_system_random(), storage::get_posix_file_system(), open_database, {}};
  if (!config.observer_url) return platform;
  platform.update_statement = [url = *config.observer_url](statement::Statement& current, const crypto::ViewerKey& key,
                                                           const statement::UpdateOptions& options) {
    api::ApiClient observer(url);
    return statement::update_statement(current, key, observer, options);
  };
  return platform;
}

class Gateway {
 public:
  Gateway(const Config& config, const Options& options, client::ClientOptions client_options)
      : config_(config), options_(options), client_options_(std::move(client_options)) {}

  // `key_file` is that of the only account, unless the configuration has accounts_directory.
  Result<> run(const std::optional<wallet::KeyFile>& key_file) {
    Result<> served = serve(key_file);
    runtime_.stop();
    server_.reset();
    if (!served) return served;
    if (!result_) return result_;
    net::SystemRuntime closing_runtime;
    return host_.stop(closing_runtime.create_pool("close", get_thread_count(sync_thread_count), net::Priority::normal));
  }

 private:
  size_t get_thread_count(size_t hosted_count) const { return config_.accounts_directory ? hosted_count : 1; }

  Result<> serve(const std::optional<wallet::KeyFile>& key_file) {
    registry_.set_listing(!key_file);
    if (key_file) {
      Credentials credentials = TUVALO_TRY(read_or_create_credentials(config_.data_directory, *config_.key_file));
      only_account_ = TUVALO_TRY(host_.register_account(
          get_account_files(config_), *key_file, std::move(credentials), [this] { start_answering(); },
          [this](const Error& error) { fail(error); }));
      router_.set_only_account(*only_account_);
    }
    server_ = TUVALO_TRY(net::start_http_server(
        make_server_options(config_),
        std::bind_front(&Dispatcher::handle, Dispatcher(options_, router_, streams_, runtime_.get_clock()))));
    if (observer_) market_data_.set_observer(*observer_);
    // The lock of this journal keeps a second gateway out of the data directory.
    TUVALO_TRY(market_data_.start(config_.data_directory / "markets"));
    connection_.start();
    if (!key_file) return watch_accounts_directory();
    TUVALO_TRY(host_.start_account(*only_account_, get_account_files(config_), *key_file));
    shutdown_.wait();
    return {};
  }

  Result<> watch_accounts_directory() {
    WorkerPool& pool = runtime_.create_pool("open", sync_thread_count, net::Priority::normal);
    TUVALO_TRY(host_.scan_directory(pool));
    registry_.set_listing(false);
    for (bool has_failed = false; !shutdown_.wait_for(scan_interval);) {
      const Result<> scanned = host_.scan_directory(pool);
      if (!std::exchange(has_failed, !scanned) && !scanned) spdlog::warn("{}", scanned.error().message);
    }
    return {};
  }

  void start_answering() {
    client::ChainVerifier& verifier = *client_options_.verifier;
    validator_addresses_ = list_addresses(verifier);
    store_validators(config_.data_directory, verifier);
    query_loop_.post([this, &verifier, urls = list_node_urls(config_, verifier)] {
      market_data_.start_backfill(backfill_loop_, urls);
      market_data_.set_follower(
          follower_loop_,
          {create_clients(urls), std::bind_front(&client::ChainVerifier::verify_certificate, &verifier)});
    });
    router_.set_ready();
    spdlog::info("the gateway listens on {}", to_string(server_->get_address()));
    if (options_.on_ready)
      options_.on_ready(server_->get_address(), only_account_ != nullptr ? &only_account_->credentials : nullptr);
  }

  // The validators and their addresses can change with each epoch.
  void follow_validators() {
    const client::ChainVerifier& verifier = *client_options_.verifier;
    const protocol::CommitteePtr committee = verifier.get_latest_committee();
    if (validator_addresses_.empty() || std::exchange(followed_committee_, committee) == committee) return;
    const std::vector<std::string> addresses = list_addresses(verifier);
    if (std::exchange(validator_addresses_, addresses) == addresses) return;
    query_loop_.post([this, &verifier] {
      store_validators(config_.data_directory, verifier);
      market_data_.set_node_urls(list_node_urls(config_, verifier));
    });
  }

  void fail(const Error& error) {
    if (result_) result_ = tl::unexpected(error);
    shutdown_.request_shutdown();
  }

  // Only the first connection feeds the market data.
  ConnectionEnvironment make_connection_environment(bool is_first) {
    const auto on_ready = [this, is_first] {
      if (is_first && only_account_ == nullptr) start_answering();
    };
    const auto on_markets = [this, is_first](const MarketsPtr& markets) {
      if (!is_first) return;
      follow_validators();
      query_loop_.post(
          [this, markets, height = connection_.get_status().height] { market_data_.on_markets(markets, height); });
      if (reference_venue_) reference_venue_->set_markets(markets);
    };
    return {loop_,
            platform_.clock,
            platform_.random,
            on_ready,
            on_markets,
            [this](const Error& error) { fail(error); },
            [this](const Error& error) { router_.set_connection_error(error); }};
  }

  Upstreams create_upstreams() {
    const auto create_loop = [&]() -> net::Loop& { return runtime_.create_loop("upstream", net::Priority::normal); };
    Upstreams upstreams;
    if (config_.observer_url)
      upstreams.observer = &observer_.emplace("observer_url", *config_.observer_url, create_loop(), platform_.clock);
    if (config_.reference_url)
      upstreams.reference_venue = &reference_venue_.emplace(config_, create_loop(), platform_.clock, streams_);
    return upstreams;
  }

  const Config& config_;
  const Options& options_;
  client::ClientOptions client_options_;
  net::ShutdownSignal shutdown_;
  net::SystemRuntime runtime_;
  Platform platform_ = make_system_platform(config_, runtime_.get_clock());
  net::Loop& loop_ = runtime_.create_loop("account", net::Priority::latency_critical);
  net::Loop& query_loop_ = runtime_.create_loop("query", net::Priority::normal);
  net::Loop& backfill_loop_ = runtime_.create_loop("backfill", net::Priority::background);
  net::Loop& follower_loop_ = runtime_.create_loop("follower", net::Priority::normal);
  // Rows stay in memory until these loops have archived them, so they must not starve.
  std::vector<TaskRunner*> compaction_loops_ =
      create_loops(runtime_, "compaction", get_thread_count(compaction_thread_count), net::Priority::normal);
  std::vector<TaskRunner*> sync_loops_ =
      create_loops(runtime_, "sync", get_thread_count(sync_thread_count), net::Priority::latency_critical);
  // A quarter of the connections is left for HTTP requests.
  StreamHub streams_{get_connection_limit() / 4 * 3, config_.reference_url.has_value()};
  MarketDataService market_data_{{storage::get_posix_file_system(), *sync_loops_.front(), *compaction_loops_.front()},
                                 query_loop_,
                                 runtime_.get_clock(),
                                 streams_};
  ChainConnection connection_{make_connection_environment(true), client_options_};
  std::optional<Upstream> observer_;
  std::optional<ReferenceVenue> reference_venue_;
  SharedServices shared_{
      loop_,
      platform_,
      connection_,
      streams_,
      market_data_,
      query_loop_,
      runtime_.create_loop("stream", net::Priority::normal),
      compaction_loops_,
      sync_loops_,
      create_loops(runtime_, "statement", get_thread_count(statement_thread_count), net::Priority::normal),
      create_upstreams()};
  AccountRegistry registry_;
  AccountHost host_{config_, shared_, registry_, [this] {
                      auto connection =
                          std::make_unique<ChainConnection>(make_connection_environment(false), client_options_);
                      connection->start();
                      return connection;
                    }};
  Router router_{shared_, registry_, config_.max_account_pending_requests};
  ServedAccount* only_account_ = nullptr;
  protocol::CommitteePtr followed_committee_;
  std::vector<std::string> validator_addresses_;  // Empty until start_answering().
  std::unique_ptr<net::HttpServer> server_;
  Result<> result_;
};

}  // namespace

Result<> run_gateway(const Config& config, const Options& options) {
  client::ClientOptions client_options = TUVALO_TRY(make_client_options(config));
  // This can ask the terminal for a passphrase, so it precedes the signal handlers.
  std::optional<wallet::KeyFile> key_file;
  if (config.key_file)
    key_file = TUVALO_TRY(wallet::read_key_file(*config.key_file, config.passphrase_file.value_or(Path())));
  return Gateway(config, options, std::move(client_options)).run(key_file);
}

}  // namespace tuvalo::gateway
