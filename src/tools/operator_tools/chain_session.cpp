#include "operator_tools/chain_session.hpp"

#include <boost/algorithm/string/predicate.hpp>
#include <thread>

#include "crypto/random.hpp"
#include "util/overloaded.hpp"

namespace tuvalo::operator_tools {

using namespace protocol;
using execution::StakingView;

namespace {

constexpr Duration poll_interval = 50ms;
constexpr Duration submit_timeout = 10s;
// A validator that restarts forgets the records in its lane.
constexpr uint64_t resubmit_blocks = 40;

template <class T>
Result<T> fetch_encoded(api::ApiClient& client, const std::string& target) {
  return decode<T>(to_bytes(*TUVALO_TRY(client.fetch_body(target))));
}

execution::Operator get_operator(const StakingView& view, const PublicKey& operator_key) {
  const auto found = view.operators.find(crypto::derive_account_id(operator_key));
  return found != view.operators.end() ? found->second : execution::Operator();
}

ValidatorIndex get_accused(const Evidence& evidence) {
  return std::visit(Overloaded{[](const BrokenBatchPromise& broken) { return broken.block.proposer; },
                               [](const BrokenPromise& broken) { return broken.statement.leader; },
                               [](const auto& equivocation) { return equivocation.validator; }},
                    evidence);
}

}  // namespace

Result<std::vector<MarketView>> fetch_markets(api::ApiClient& client) {
  return fetch_encoded<std::vector<MarketView>>(client, "/v1/raw/markets");
}

Result<MarketId> find_market(std::span<const MarketView> markets, std::string_view name) {
  const auto has_name = [&](const MarketView& listed) { return boost::iequals(listed.parameters.name, name); };
  const auto market = std::ranges::find_if(markets, has_name);
  if (market == markets.end()) return make_error("the chain lists no market {}", name);
  return static_cast<MarketId>(market - markets.begin());
}

Result<ChainSession> ChainSession::open(const std::string& url, const std::optional<ChainId>& expected_chain_id,
                                        Duration timeout) {
  api::ApiClient client(url);
  auto genesis = client.get_genesis();
  if (!genesis) return make_error("cannot read the genesis from {}: {}", url, genesis.error().message);
  ChainSession session(std::move(client), std::move(*genesis), timeout);
  if (expected_chain_id && *expected_chain_id != session.chain_id_) {
    return make_error("{} serves chain {}, expected {}", url, to_hex(session.chain_id_), to_hex(*expected_chain_id));
  }
  return session;
}

ChainSession::ChainSession(api::ApiClient client, Genesis genesis, Duration timeout)
    : client_(std::move(client)),
      genesis_(std::move(genesis)),
      chain_id_(genesis_.compute_chain_id()),
      timeout_(timeout) {}

Result<StakingView> ChainSession::fetch_staking_view() {
  return fetch_encoded<StakingView>(client_, "/v1/raw/staking");
}

Result<execution::Operator> ChainSession::fetch_operator(const PublicKey& operator_key) {
  return get_operator(TUVALO_TRY(fetch_staking_view()), operator_key);
}

Result<> ChainSession::wait_until(std::string_view subject, const std::function<Result<bool>()>& is_done) {
  const auto deadline = std::chrono::steady_clock::now() + timeout_;
  while (!TUVALO_TRY(is_done())) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error("timeout after {} s while waiting for {}; the chain is at height {}, which is {} ms old",
                        timeout_ / 1s, subject, client_.get_tip().finalized_height, client_.get_tip().age_ms);
    }
    std::this_thread::sleep_for(poll_interval);
  }
  return {};
}

// A record executes at most once, so it is sent again after any failure but a refusal.
Result<Height> ChainSession::submit_record(const Bytes& record, const Condition& is_applied) {
  net::HttpClient http(client_.get_url(), net::HttpClientOptions{submit_timeout});
  may_have_effect_ = false;
  std::optional<Height> submit_height;
  Height height = client_.get_tip().finalized_height;
  std::string last_failure;
  const auto waited = wait_until("the record to take effect", [&]() -> Result<bool> {
    bool is_refused = false;
    if (!submit_height || height >= *submit_height + resubmit_blocks) {
      const auto response =
          http.send_request("POST", "/v1/records", to_text(record), {{"Content-Type", "application/octet-stream"}});
      // A proxy's error reply lacks the header, and does not tell whether the validator took the record.
      const bool is_validator_reply = response && net::find_header(response->headers, "X-Age-Ms");
      const bool is_accepted = response && response->status == 200;
      may_have_effect_ |= is_accepted || !is_validator_reply;
      is_refused = is_validator_reply && !is_accepted && response->status != 429 && response->status != 503;
      if (is_accepted) {
        submit_height = height;
        last_failure.clear();
      } else {
        last_failure = response ? fmt::format("/v1/records returned status {}: {}", response->status,
                                              api::get_error_cause(*response))
                                : response.error().message;
      }
    }
    if (is_refused && !may_have_effect_) return make_error("{}", std::exchange(last_failure, {}));
    // A refusal may mean that an earlier copy has just executed.
    const Result<StakingView> view = fetch_staking_view();
    if (view) height = view->height;
    if (view && is_applied(*view)) return true;
    if (is_refused && view) return make_error("{}", std::exchange(last_failure, {}));
    if (!view) last_failure = view.error().message;
    return false;
  });
  may_have_effect_ |= waited.has_value();
  if (waited) return height;
  const std::string cause = waited.error().message + (last_failure.empty() ? "" : "; " + last_failure);
  if (!may_have_effect_) return make_error("{}", cause);
  return make_error("{}. The record was submitted and may still take effect: check `tuvalo stake show` before retrying",
                    cause);
}

Result<OperatorRequest> ChainSession::make_request(const PublicKey& operator_key, const Operation& operation,
                                                   uint64_t lifetime_blocks) {
  const StakingView view = TUVALO_TRY(fetch_staking_view());
  return OperatorRequest{get_operator(view, operator_key).nonce, view.height + lifetime_blocks, operation};
}

Result<Height> ChainSession::submit_request(const crypto::SigningKey& operator_key, const OperatorRequest& request) {
  execution::Operator entry;
  const auto is_nonce_used = [&](const StakingView& view) {
    entry = get_operator(view, operator_key.get_public_key());
    return entry.nonce > request.nonce;
  };
  const Height height = TUVALO_TRY(submit_record(sign_record(chain_id_, request, operator_key), is_nonce_used));
  if (entry.last_request_hash == compute_hash(request)) return height;
  return make_error(
      "another request of this operator ran at the same time and may have taken nonce {}: check `tuvalo stake show` "
      "before retrying",
      request.nonce);
}

Result<ValidatorIndex> ChainSession::submit_evidence(const Evidence& evidence) {
  // A key that is used once keeps the submitter anonymous.
  const auto key = crypto::SigningKey::from_seed(crypto::get_system_random().generate_bytes<32>());
  const ValidatorIndex accused = get_accused(evidence);
  TUVALO_TRY(submit_record(sign_record(chain_id_, evidence, key), [&](const StakingView& view) {
    return std::ranges::any_of(view.operators, [&](const auto& entry) {
      return entry.second.index == accused && entry.second.status == execution::ValidatorStatus::slashed;
    });
  }));
  return accused;
}

}  // namespace tuvalo::operator_tools
