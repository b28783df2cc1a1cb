#include "bridge/validator_client.hpp"

#include <boost/json.hpp>
#include <thread>

#include "api/api_client.hpp"
#include "crypto/account_id.hpp"
#include "launch/key_files.hpp"

namespace tuvalo::bridge {

namespace json = boost::json;

Result<std::string> get_body(Result<net::HttpResponse> response) {
  if (!response) return tl::unexpected(response.error());
  if (response->status != 200) return make_error("status {}: {}", response->status, api::get_error_cause(*response));
  return std::move(response->body);
}

Result<ValidatorClient> ValidatorClient::create(const Config& config) {
  return ValidatorClient(config.operator_url,
                         TUVALO_TRY(launch::read_token_file(launch::get_token_path(config.key_directory))));
}

Result<execution::BridgeView> ValidatorClient::fetch_view(const execution::BridgeRequest& request) {
  const std::string body = TUVALO_TRY(get_body(client_.post("/v1/raw/bridge", to_text(encode(request)), headers_)));
  execution::BridgeView view = TUVALO_TRY(decode<execution::BridgeView>(to_bytes(body)));
  if (view.deposit_statuses.size() != request.deposits.size()) return make_error("the view lacks a deposit's status");
  if (view.sets.empty()) return make_error("the chain has not dealt its first epoch key yet");
  return view;
}

Result<execution::BridgeView> ValidatorClient::fetch_live_view(Duration timeout) {
  for (const auto deadline = std::chrono::steady_clock::now() + timeout;; std::this_thread::sleep_for(100ms)) {
    execution::BridgeView view = TUVALO_TRY(fetch_view());
    if (view.is_current && view.is_live) return view;
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(
          "the validator is catching up, is not in the validator set or executes no new blocks, so its set of height "
          "{} may have retired keys",
          view.height);
    }
  }
}

Result<> ValidatorClient::attest_deposits(std::span<const protocol::Deposit> deposits) {
  json::array entries;
  // The contract's contents replace whatever else the validator has queued for an id.
  json::array retracted_ids;
  for (const protocol::Deposit& deposit : deposits) {
    json::object entry{{"id", deposit.id}, {"target", get_name(deposit.target)}, {"amount", deposit.amount.value}};
    if (deposit.target != protocol::DepositTarget::insurance_fund)
      entry["account"] = crypto::format_account_id(deposit.account);
    entries.emplace_back(std::move(entry));
    retracted_ids.emplace_back(deposit.id);
  }
  const json::object body{{"deposits", std::move(entries)}, {"retracted_ids", std::move(retracted_ids)}};
  TUVALO_TRY(get_body(client_.post("/v1/deposits", json::serialize(body), headers_)));
  return {};
}

}  // namespace tuvalo::bridge
