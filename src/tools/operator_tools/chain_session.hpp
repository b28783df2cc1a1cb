// Submits operators' requests and evidence through one validator's public HTTP API, and waits until they take effect.
#pragma once

#include "api/api_client.hpp"
#include "execution/staking_view.hpp"

namespace tuvalo::operator_tools {

// Every function blocks. Not thread-safe.
class ChainSession {
 public:
  // With `expected_chain_id`, refuses a server of another chain, so that nothing is signed for one.
  [[nodiscard]] static Result<ChainSession> open(const std::string& url,
                                                 const std::optional<protocol::ChainId>& expected_chain_id,
                                                 Duration timeout);

  api::ApiClient& get_client() { return client_; }
  const protocol::Genesis& get_genesis() const { return genesis_; }
  const protocol::ChainId& get_chain_id() const { return chain_id_; }

  [[nodiscard]] Result<execution::StakingView> fetch_staking_view();
  // Empty for an unknown operator.
  [[nodiscard]] Result<execution::Operator> fetch_operator(const protocol::PublicKey& operator_key);

  // The request expires `lifetime_blocks` after the current height.
  [[nodiscard]] Result<protocol::OperatorRequest> make_request(const protocol::PublicKey& operator_key,
                                                               const protocol::Operation& operation,
                                                               uint64_t lifetime_blocks);
  // Returns a height by which the request had taken effect.
  [[nodiscard]] Result<protocol::Height> submit_request(const crypto::SigningKey& operator_key,
                                                        const protocol::OperatorRequest& request);
  // Returns the slashed validator.
  [[nodiscard]] Result<protocol::ValidatorIndex> submit_evidence(const protocol::Evidence& evidence);
  // False if the last submission certainly has no effect, now or later.
  bool may_have_effect() const { return may_have_effect_; }

  // Calls `is_done` every block or so. After the timeout, fails with a message that names `subject`.
  [[nodiscard]] Result<> wait_until(std::string_view subject, const std::function<Result<bool>()>& is_done);

 private:
  using Condition = std::function<bool(const execution::StakingView&)>;

  ChainSession(api::ApiClient client, protocol::Genesis genesis, Duration timeout);
  // Returns the height at which `is_applied` held.
  Result<protocol::Height> submit_record(const Bytes& record, const Condition& is_applied);

  api::ApiClient client_;
  protocol::Genesis genesis_;
  protocol::ChainId chain_id_;
  Duration timeout_;
  bool may_have_effect_ = false;
};

[[nodiscard]] Result<std::vector<protocol::MarketView>> fetch_markets(api::ApiClient& client);
// `name` may have any letter case.
[[nodiscard]] Result<protocol::MarketId> find_market(std::span<const protocol::MarketView> markets,
                                                     std::string_view name);

}  // namespace tuvalo::operator_tools
