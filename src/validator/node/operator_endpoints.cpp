#include "node/operator_endpoints.hpp"

#include <boost/json.hpp>

#include "node/deposit_file.hpp"
#include "node/feed_requests.hpp"

namespace tuvalo::node {
namespace {

namespace json = boost::json;

net::HttpResponse make_deposit_response(const api::PublicApi& api,
                                        const Result<execution::DepositQueueStatus>& status) {
  if (!status) return api.make_error_response(400, status.error().message);
  json::object body{{"queued_count", status->queued_count},
                    {"conflicting_ids", json::value_from(status->conflicting_ids)},
                    {"unverified_ids", json::value_from(status->unverified_ids)}};
  if (!status->is_refused) return api.make_json_response(std::move(body));
  body["error"] =
      "protocol version 1 credited the ids in unverified_ids and kept no contents to compare; nothing was queued, so "
      "send the request again without them";
  return api.make_json_response(std::move(body), 409);
}

net::HttpResponse make_solvency_response(const api::PublicApi& api, const execution::State* state) {
  if (state == nullptr) return api.make_error_response(503, "the validator is catching up");
  return api.make_json_response({{"insurance_fund_micro_usd", state->get_insurance_fund().value},
                                 {"bad_debt_micro_usd", state->get_bad_debt().value}});
}

void serve_bridge_request(Validator& validator, const api::PublicApi& api, const std::string& body,
                          const std::shared_ptr<net::HttpResponder>& responder) {
  auto request = decode<execution::BridgeRequest>(to_bytes(body));
  if (request && request->deposits.size() > execution::max_bridge_page_count)
    request = make_error("deposits has more than {} entries", execution::max_bridge_page_count);
  if (!request) return responder->reply(api.make_error_response(400, request.error().message));
  // The sender repeats a report until a view lists it.
  if (request->report) validator.submit_record(*request->report, [](const Result<>&) {});
  const ValidatorStatus status = validator.get_status();
  validator.read_state([&api, responder, status, request = std::move(*request)](const execution::State* state) {
    if (state == nullptr || state->is_frozen())
      return responder->reply(api.make_error_response(503, "the validator has no state of protocol version 4 yet"));
    execution::BridgeView view = state->get_bridge_view(request);
    view.is_current = status.is_member && status.is_state_current;
    view.is_live = status.state == protocol::ChainState::live;
    view.validator_index = status.own_index;
    responder->reply(api::make_binary_response(view));
  });
}

}  // namespace

std::optional<std::string> find_deposit_obstacle(const ValidatorStatus& status, std::string_view method) {
  if (status.is_deposit_queue_lost && method == "GET") return std::string(lost_deposit_queue_message);
  if (!status.is_state_current)
    return "the validator is catching up, and cannot tell which deposits are credited; retry";
  // Epoch 0 has no key, and so credits no deposit.
  if (method == "POST" && status.epoch > protocol::Epoch(0) &&
      status.protocol_version == protocol::first_protocol_version)
    return "the chain is finishing protocol version 1, which cannot report a conflicting deposit; retry";
  return std::nullopt;
}

void route_operator_request(Validator& validator, const api::PublicApi& api, FeedHealth& feed_health,
                            const net::HttpRequest& request, const std::shared_ptr<net::HttpResponder>& responder) {
  const auto complete = [&api, responder](const Result<>& result) {
    responder->reply(result ? api.make_json_response({}) : api.make_error_response(400, result.error().message));
  };
  if (api.refuse_parameters(request, *responder)) return;
  const std::string route = request.method + " " + request.path;
  if (route == "POST /v1/oracle") {
    auto parsed = parse_price_request(request.body);
    if (!parsed) return complete(tl::unexpected(parsed.error()));
    feed_health.failed_source_count = parsed->failed_source_count;
    feed_health.degraded_market_count = parsed->degraded_market_count;
    validator.set_prices(std::move(parsed->prices), parsed->is_held, complete);
  } else if (route == "POST /v1/deposits" || route == "GET /v1/deposits") {
    auto parsed = request.method == "GET" ? execution::DepositRequest() : parse_deposit_request(request.body);
    if (!parsed) return complete(tl::unexpected(parsed.error()));
    if (const auto obstacle = find_deposit_obstacle(validator.get_status(), request.method))
      return responder->reply(api.make_error_response(503, *obstacle));
    validator.apply_deposit_request(std::move(*parsed), [&api, responder](const auto& status) {
      responder->reply(make_deposit_response(api, status));
    });
  } else if (route == "POST /v1/raw/bridge") {
    serve_bridge_request(validator, api, request.body, responder);
  } else if (route == "GET /v1/solvency") {
    validator.read_state(
        [&api, responder](const auto* state) { responder->reply(make_solvency_response(api, state)); });
  } else if (request.path == "/v1/oracle" || request.path == "/v1/deposits" || request.path == "/v1/solvency" ||
             request.path == "/v1/raw/bridge") {
    responder->reply(api.make_error_response(405, "this endpoint does not take this method"));
  } else {
    responder->reply(api.make_error_response(404, "the operator's listener has no such endpoint"));
  }
}

}  // namespace tuvalo::node
