// What the services of one validator share. Unless stated otherwise, a service is used on the core loop alone.
#pragma once

#include <ranges>

#include "health/peer_health.hpp"
#include "ledger/ledger.hpp"
#include "node/metrics.hpp"
#include "node/validator_config.hpp"
#include "transport/peer_transport.hpp"

namespace tuvalo::node {

// Who this validator is in one committee.
struct Identity {
  static constexpr protocol::ValidatorIndex no_index = UINT16_MAX;

  protocol::ValidatorIndex index = no_index;
  crypto::SigningKey key;

  bool is_member() const { return index != no_index; }
};

// `keys` are ordered from the oldest to the newest. The newest wins, so nobody gains by naming a retired one.
inline Identity find_identity(const protocol::Committee& committee, const std::vector<crypto::SigningKey>& keys) {
  for (const crypto::SigningKey& key : std::views::reverse(keys)) {
    const auto& validators = committee.get_validators();
    const auto found = std::ranges::find(validators, key.get_public_key(), &protocol::ValidatorInfo::consensus_key);
    if (found != validators.end()) return {found->index, key};
  }
  return {Identity::no_index, keys.front()};
}

struct ValidatorContext {
  const ValidatorConfig& config;
  net::Runtime& runtime;
  const Clock& clock;
  storage::FileSystem& file_system;
  crypto::RandomSource& random;
  net::IdentityIssuer& issuer;
  const net::TlsIdentity& verifier_client_identity;
  net::Loop& core;
  WorkerPool& compute;
  transport::PeerTransport& transport;
  health::PeerHealthTable& peers;
  ledger::Ledger& ledger;
  Metrics& metrics;
  // Stops the validator. Thread-safe.
  std::function<void(const Error&)> fail;
};

}  // namespace tuvalo::node
