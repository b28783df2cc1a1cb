#include "node/validator_http.hpp"

#include <boost/json.hpp>

#include "api/connection_limits.hpp"
#include "node/operator_endpoints.hpp"
#include "protocol/supported_version.hpp"

namespace tuvalo::node {
namespace {

constexpr size_t max_operator_body_bytes = size_t{16} << 20;

}  // namespace

ValidatorHttp::ValidatorHttp(const ValidatorConfig& config, Validator& validator, WorkerPool& pool,
                             WorkerPool& state_pool, std::function<std::string()> format_host_metrics)
    : config_(config),
      validator_(validator),
      api_({config.genesis, validator.get_result_store(), validator.get_batch_log(),
            [&validator] { return validator.get_status().stored_tip; }, pool,
            segments::get_public_urls(config.archives), &validator.get_store_runner()}),
      state_endpoints_(validator, api_, state_pool),
      format_host_metrics_(std::move(format_host_metrics)) {
  api_.add_route("GET", "/v1/raw/newest-history", {}, [&validator](const auto&) -> api::HttpResult {
    if (const auto history = validator.get_snapshot_history()) return api::make_binary_response(*history);
    return tl::unexpected(api::HttpError(503, "this validator has not reached a snapshot height since its start"));
  });
}

Result<> ValidatorHttp::start() {
  net::HttpServerOptions options{.address = config_.listen.http,
                                 .max_connection_count = TUVALO_TRY(api::get_connection_limits()).http_count,
                                 .max_body_bytes = protocol::max_record_bytes,
                                 .make_error_response = std::bind_front(&api::PublicApi::make_error_response, &api_)};
  public_server_ =
      TUVALO_TRY(net::start_http_server(options, std::bind_front(&ValidatorHttp::handle_public_request, this)));
  options.address = config_.listen.operator_http;
  options.max_body_bytes = max_operator_body_bytes;
  options.refuse_body = std::bind_front(&ValidatorHttp::check_operator_token, this);
  operator_server_ =
      TUVALO_TRY(net::start_http_server(options, std::bind_front(&ValidatorHttp::handle_operator_request, this)));
  return {};
}

net::HttpResponse ValidatorHttp::make_status_response(bool is_health_check) const {
  const ValidatorStatus status = validator_.get_status();
  const bool is_healthy = status.state == protocol::ChainState::live && status.is_voting &&
                          status.is_clock_synchronized() && !status.history.is_backfilling &&
                          !status.is_deposit_queue_lost;
  return api_.make_json_response({{"state", get_name(status.state)},
                                  {"epoch", status.epoch.value},
                                  {"release", protocol::get_release()},
                                  {"protocol_version", status.protocol_version},
                                  {"supported_protocol_version", protocol::get_supported_version()},
                                  {"leader", status.leader},
                                  {"validator_index", boost::json::value_from(status.own_index)},
                                  {"is_voting", status.is_voting},
                                  {"is_quorum_reachable", status.is_quorum_reachable},
                                  {"clock_offset_ms", status.clock_offset / 1ms},
                                  {"is_clock_synchronized", status.is_clock_synchronized()},
                                  {"is_deposit_queue_lost", status.is_deposit_queue_lost},
                                  {"is_backfilling", status.history.is_backfilling},
                                  {"history_start_height", status.history.start_height.value},
                                  {"first_height", validator_.get_result_store().get_first_result_height().value},
                                  {"update_start_height", status.history.update_start_height.value},
                                  {"missing_history_blocks", status.history.missing_block_count}},
                                 is_health_check && !is_healthy ? 503 : 200);
}

bool ValidatorHttp::handle_monitoring_request(const net::HttpRequest& request, const Responder& responder,
                                              Audience audience) {
  if (request.path != "/v1/status" && request.path != "/v1/health" && request.path != "/metrics") return false;
  if (request.method != "GET") {
    responder->reply(api_.make_error_response(405, "this endpoint takes GET"));
    return true;
  }
  if (api_.refuse_parameters(request, *responder)) return true;
  if (request.path != "/metrics") {
    responder->reply(make_status_response(request.path == "/v1/health"));
    return true;
  }
  const bool is_operator = audience == Audience::operator_only;
  const auto reply = [this, responder,
                      suffix = is_operator ? feed_health_.format_metrics() + format_host_metrics_()
                                           : ""](const std::string& text) {
    responder->reply(api_.add_tip_headers({200, "text/plain; version=0.0.4", text + suffix}));
  };
  MetricsCache& metrics = is_operator ? operator_metrics_ : public_metrics_;
  if (!metrics.try_read(reply)) responder->reply(api_.make_error_response(503, "too many reads are waiting; retry"));
  return true;
}

void ValidatorHttp::handle_public_request(net::HttpRequest request, const Responder& responder) {
  if (handle_monitoring_request(request, responder, Audience::everyone)) return;
  if (!state_endpoints_.handle_request(request, responder)) api_.handle_request(std::move(request), responder);
}

std::optional<net::HttpResponse> ValidatorHttp::check_operator_token(const net::HttpFields& headers) const {
  const std::string_view authorization = net::find_header(headers, "Authorization").value_or("");
  if (!config_.operator_token.empty() &&
      crypto::is_equal_in_constant_time(to_bytes(authorization), to_bytes("Bearer " + config_.operator_token))) {
    return std::nullopt;
  }
  return api_.make_error_response(401, "the Authorization header lacks the operator's bearer token");
}

void ValidatorHttp::handle_operator_request(const net::HttpRequest& request, const Responder& responder) {
  if (handle_monitoring_request(request, responder, Audience::operator_only)) return;
  if (auto refusal = check_operator_token(request.headers)) return responder->reply(std::move(*refusal));
  route_operator_request(validator_, api_, feed_health_, request, responder);
}

}  // namespace tuvalo::node
