#include "bridge/endpoints.hpp"

#include <boost/json.hpp>

#include "api/public_api.hpp"

namespace tuvalo::bridge {
namespace {

namespace json = boost::json;
using api::HttpError;
using api::HttpResult;

constexpr std::string_view withdrawal_path_prefix = "/v1/withdrawals/";

net::HttpResponse make_json_response(const json::object& body, unsigned status = 200) {
  return {status, "application/json", json::serialize(body) + "\n"};
}

tl::unexpected<HttpError> make_http_error(unsigned status, std::string cause) {
  return tl::unexpected(HttpError(status, std::move(cause)));
}

// A problem's text may name the operator's hosts and files, so only the log has it.
net::HttpResponse describe_status(const SharedState& shared) {
  const Observations& observations = shared.observations;
  json::array problems;
  for (const auto& [activity, cause] : shared.problems) problems.emplace_back(activity);
  json::object body{{"is_ready", observations.has_validator_state},
                    {"hold_reason", observations.hold_reason ? json::value(*observations.hold_reason) : nullptr},
                    {"problems", std::move(problems)},
                    {"relayer_address", evm::format_data(shared.evm_key.get_address())}};
  if (!observations.has_validator_state) return make_json_response(body);
  const ContractState& contract = *observations.contract;
  body.insert({{"chain_id", to_hex(contract.summary.identity.chain_id)},
               {"evm_chain_id", contract.summary.identity.evm_chain_id},
               {"contract", evm::format_data(contract.summary.identity.address)},
               {"evm_block", contract.head.number},
               {"evm_time_s", contract.head.time_s},
               {"is_locked", contract.history.is_locked},
               {"is_held", contract.is_held()},
               {"alarm", observations.alarm ? json::value(*observations.alarm) : nullptr},
               {"generation", contract.history.generation},
               {"chain_set_epoch", observations.sets.rbegin()->first.value},
               {"signing_epoch", contract.history.sets.rbegin()->first.value},
               {"governing_epoch", contract.history.sets.begin()->first.value},
               {"peer_count", shared.membership.peer_urls.size()},
               {"final_deposit_count", contract.final_deposit_count},
               {"withdrawal_count", observations.withdrawal_count},
               {"relay_fee_micro_usd", contract.summary.relay_fee_micro_usd},
               {"balance_micro_usd", contract.summary.balance_micro_usd},
               {"deficit_micro_usd", observations.deficit_micro_usd}});
  return make_json_response(body);
}

// Returns the withdrawal's state, and the call that would advance it now, if any.
std::pair<std::string_view, Bytes> find_next_step(const SharedState& shared, uint64_t index,
                                                  const std::optional<Checkpoint>& checkpoint) {
  const Observations& observations = shared.observations;
  const ContractState& contract = *observations.contract;
  if (observations.get_unpaid_amount(index) == 0) return {"paid", {}};
  if (contract.history.is_locked) return {"locked", {}};
  if (!checkpoint) return {"waiting_for_checkpoint", shared.checkpoint_call};
  if (contract.is_in_dispute(*checkpoint) || contract.is_held()) return {"in_dispute", {}};
  const ProvenWithdrawal proven = observations.log.prove_withdrawal(index, checkpoint->withdrawal_count);
  return {"payable", encode_payment_call(checkpoint->root, {&proven, 1})};
}

HttpResult describe_withdrawal(const SharedState& shared, std::string_view id_text) {
  const Observations& observations = shared.observations;
  const auto id = parse_fixed_hex<sizeof(protocol::WithdrawalId)>(id_text);
  if (!id) return make_http_error(400, "the withdrawal's id is invalid: " + id.error().message);
  const uint64_t index = observations.log.find_index(*id).value_or(UINT64_MAX);
  const bool lacks_checkpoint = std::ranges::any_of(
      observations.contract->history.checkpoints,
      [&](const Checkpoint& entry) { return entry.withdrawal_count > observations.withdrawal_count; });
  const auto behind_error = make_http_error(503, "this process's validator is behind the chain; ask another bridge");
  if (index >= observations.withdrawal_count) {
    if (lacks_checkpoint || !observations.is_validator_live) return behind_error;
    if (const uint64_t lost_count = observations.log.get_first_index(); lost_count > 0)
      return make_http_error(
          503,
          fmt::format("it is not published yet, or is one of the first {}, which this process has lost", lost_count));
    return make_http_error(404, "no withdrawal with this id is published yet");
  }
  const protocol::WithdrawalAuthorization& authorization = observations.log.get_authorization(index);
  const std::optional<Checkpoint> checkpoint = observations.find_checkpoint(index);
  const auto [state, call_data] = find_next_step(shared, index, checkpoint);
  if (state == "waiting_for_checkpoint" && lacks_checkpoint) return behind_error;
  if (state != "paid" && shared.problems.contains("evm_head"))
    return make_http_error(503, "this process's latest EVM block is too old; ask another bridge");
  const uint64_t hold_end_time_s = observations.contract->history.hold_end_time_s;
  const Payment payment = observations.contract->history.get_payment(observations.log.get_leaf(index));
  return make_json_response(
      {{"id", to_hex(*id)},
       {"state", state},
       {"amount_micro_usd", authorization.amount.value},
       {"paid_micro_usd", payment.paid_micro_usd},
       {"recipient", evm::format_data(protocol::get_evm_address(authorization.destination))},
       {"evm_block", observations.contract->head.number},
       {"has_failed_transfer", payment.has_failed_transfer},
       {"payout_time_s", checkpoint ? json::value(std::max(checkpoint->payout_time_s, hold_end_time_s)) : nullptr},
       {"call_data", call_data.empty() ? json::value() : json::value(evm::format_data(call_data))}});
}

HttpResult serve_signatures(SharedState& shared, const std::string& body) {
  const auto statement = decode<Statement>(to_bytes(body));
  if (!statement) return make_http_error(400, statement.error().message);
  const auto signatures = shared.sign_statement(*statement);
  if (!signatures) return make_http_error(409, signatures.error().message);
  return api::make_binary_response(*signatures);
}

HttpResult serve_withdrawals(const Observations& observations, const net::HttpRequest& request) {
  const uint64_t first_index =
      std::min(TUVALO_TRY(api::get_integer_parameter(request, "from")), observations.log.get_count());
  if (first_index < observations.log.get_first_index()) return make_http_error(404, "this process has lost them");
  const auto rest = observations.log.get_authorizations().subspan(first_index - observations.log.get_first_index());
  const auto page = rest.first(std::min(rest.size(), execution::max_bridge_page_count));
  return api::make_binary_response(std::vector(page.begin(), page.end()));
}

HttpResult route_request(SharedState& shared, const net::HttpRequest& request) {
  const std::string route = request.method + " " + request.path;
  const bool is_page = route == "GET /v1/raw/withdrawals";
  const Result<> checked = net::check_parameter_names(
      request.query, is_page ? std::vector<std::string>{"from"} : std::vector<std::string>());
  if (!checked) return make_http_error(400, checked.error().message);
  if (route == "POST /v1/raw/signatures") return serve_signatures(shared, request.body);
  const std::lock_guard lock(shared.mutex);
  if (route == "GET /v1/status") return describe_status(shared);
  if (is_page) return serve_withdrawals(shared.observations, request);
  if (request.method != "GET" || !request.path.starts_with(withdrawal_path_prefix))
    return make_http_error(404, "a bridge process has no such endpoint");
  if (!shared.observations.has_validator_state)
    return make_http_error(503, "this process has not read both chains yet");
  return describe_withdrawal(shared, std::string_view(request.path).substr(withdrawal_path_prefix.size()));
}

net::HttpResponse make_response(HttpResult result) {
  net::HttpResponse response =
      result ? std::move(*result) : make_json_response({{"error", result.error().cause}}, result.error().status);
  // All of it is public, and a page on any host may read it.
  response.headers.emplace_back("Access-Control-Allow-Origin", "*");
  return response;
}

}  // namespace

net::HttpResponse answer_request(SharedState& shared, const net::HttpRequest& request) {
  return make_response(route_request(shared, request));
}

net::HttpResponse ClientLimiter::answer_request(SharedState& shared, const net::HttpRequest& request, Instant now) {
  // A full table must not refuse a new host, which may be a peer.
  if (buckets_.size() >= max_host_count) buckets_.clear();
  flow::TokenBucket& bucket = buckets_[request.remote_address.host];
  if (bucket.is_empty(quota, now)) return make_response(make_http_error(429, "too many requests from this host"));
  net::HttpResponse response = bridge::answer_request(shared, request);
  bucket.take(quota, now, static_cast<int64_t>(1 + response.body.size() / bytes_per_token));
  return response;
}

}  // namespace tuvalo::bridge
