// What the services of one validator share. Unless stated otherwise, a service is used on the core loop alone.
#pragma once

#include "health/peer_health.hpp"
#include "ledger/ledger.hpp"
#include "node/metrics.hpp"
#include "node/validator_config.hpp"
#include "protocol/own_member.hpp"
#include "transport/peer_transport.hpp"

namespace tuvalo::node {

// Who this validator is in one committee.
struct Identity {
  static constexpr protocol::ValidatorIndex no_index = UINT16_MAX;

  protocol::ValidatorIndex index = no_index;
  crypto::SigningKey key;

  bool is_member() const { return index != no_index; }
};

inline Identity find_identity(const protocol::Committee& committee, const std::vector<crypto::SigningKey>& keys) {
  const auto member = protocol::find_own_member(committee.get_validators(), keys);
  return member ? Identity{member->index, *member->key} : Identity{Identity::no_index, keys.front()};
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
