#include "harness/staking.hpp"

#include <gtest/gtest.h>

#include "operator_tools/chain_session.hpp"

namespace tuvalo::harness {
namespace {

void expect_conservation(const execution::StakingView& view) {
  protocol::Stake held;
  for (const auto& [id, entry] : view.operators) {
    held += entry.balance + entry.bond;
    for (const execution::UnbondingEntry& unbonding : entry.unbonding) held += unbonding.amount;
  }
  const execution::StakingTotals& totals = view.totals;
  EXPECT_EQ(held + totals.withdrawn + totals.slashed, totals.genesis_stake + totals.deposited + totals.fees_paid);
}

}  // namespace

Path get_key_directory(const Cluster& cluster, size_t validator_index) {
  return cluster.get_devnet().get_key_directory(cluster.get_devnet().nodes.at(validator_index));
}

crypto::SigningKey read_consensus_key(const Cluster& cluster, size_t validator_index) {
  return require_value(launch::read_validator_keys(get_key_directory(cluster, validator_index))).consensus_key;
}

Arguments make_request(const Cluster& cluster, const Path& key_directory, const Arguments& command) {
  return join_arguments(command, {"--url", cluster.get_url(0), "--keys", key_directory, "--timeout", "180"});
}

void run_request(const Cluster& cluster, size_t validator_index, const Arguments& command) {
  run_tuvalo_to_success(make_request(cluster, get_key_directory(cluster, validator_index), command));
}

execution::StakingView fetch_staking_view(const Cluster& cluster) {
  auto session = require_value(operator_tools::ChainSession::open(cluster.get_url(0), {}, default_timeout));
  execution::StakingView view = require_value(session.fetch_staking_view());
  expect_conservation(view);
  return view;
}

execution::StakingView wait_for_staking(const Cluster& cluster,
                                        const std::function<bool(const execution::StakingView&)>& condition) {
  execution::StakingView view;
  if (wait_until(default_timeout, [&] { return condition(view = fetch_staking_view(cluster)); })) return view;
  throw std::runtime_error("timeout in this state:\n" +
                           run_tuvalo_to_success({"stake", "show", "--url", cluster.get_url(0)}));
}

execution::Operator get_operator(const execution::StakingView& view, size_t validator_index) {
  for (const auto& [id, entry] : view.operators) {
    if (entry.index == validator_index) return entry;
  }
  return {};
}

protocol::Stake get_voting_stake(const execution::StakingView& view, size_t validator_index) {
  return view.get_voting_stake(get_operator(view, validator_index));
}

void post_to_operator(const Cluster& cluster, size_t validator_index, const std::string& target,
                      const json::object& body) {
  const std::string token =
      require_value(launch::read_token_file(launch::get_token_path(get_key_directory(cluster, validator_index))));
  net::HttpClient client(cluster.get_devnet().nodes.at(validator_index).operator_url, {.timeout = default_timeout});
  const auto response =
      require_value(client.post(target, json::serialize(body), {{"Authorization", "Bearer " + token}}));
  if (response.status != 200) throw std::runtime_error(target + " failed: " + response.body);
}

void attest_deposit(const Cluster& cluster, size_t validator_index, const protocol::Deposit& deposit) {
  const json::object entry{{"id", deposit.id},
                           {"target", get_name(deposit.target)},
                           {"account", crypto::format_account_id(deposit.account)},
                           {"amount", deposit.amount.value}};
  post_to_operator(cluster, validator_index, "/v1/deposits", {{"deposits", json::array{entry}}});
}

}  // namespace tuvalo::harness
