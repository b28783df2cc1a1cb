// Drives a cluster's staking through the `tuvalo` commands and the operator interface, as its firms would.
#pragma once

#include "execution/staking_view.hpp"
#include "harness/cluster.hpp"
#include "launch/key_files.hpp"

namespace tuvalo::harness {

Path get_key_directory(const Cluster& cluster, size_t validator_index);
crypto::SigningKey read_consensus_key(const Cluster& cluster, size_t validator_index);

// `command`, such as {"stake", "leave"}, with the options that sign it with `key_directory` and send it to validator 0.
Arguments make_request(const Cluster& cluster, const Path& key_directory, const Arguments& command);
void run_request(const Cluster& cluster, size_t validator_index, const Arguments& command);

// As validator 0 sees it.
execution::StakingView fetch_staking_view(const Cluster& cluster);
// Also expects stake to be conserved in every view.
execution::StakingView wait_for_staking(const Cluster& cluster,
                                        const std::function<bool(const execution::StakingView&)>& condition);
// Empty if no operator has `validator_index`.
execution::Operator get_operator(const execution::StakingView& view, size_t validator_index);
protocol::Stake get_voting_stake(const execution::StakingView& view, size_t validator_index);

// Sends `body` to a validator's operator interface, and requires status 200.
void post_to_operator(const Cluster& cluster, size_t validator_index, const std::string& target,
                      const json::object& body);
void attest_deposit(const Cluster& cluster, size_t validator_index, const protocol::Deposit& deposit);

}  // namespace tuvalo::harness
