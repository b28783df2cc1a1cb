// Deals each epoch's secret to that epoch's validators, and recovers it for a member that missed it. A pure state
// machine: events in, commands out.
//
// Members of both the current and the pending set take turns as dealer, so one that crashes or cheats costs one
// timeout. A member acknowledges only a secret that matches its public keys and is synced to disk, so an announced key
// is always held by honest validators. A secret is only ever sent to a member of its epoch. A member whose
// consensus key changes takes no part in the dealing, and asks for the secret once it is announced.
#pragma once

#include <map>

#include "block_io/key_ring.hpp"
#include "protocol/records.hpp"
#include "util/time.hpp"

namespace tuvalo::epochs {

struct Deal {
  protocol::KeyAcknowledgement statement;
  crypto::EpochSecret secret;
  TUVALO_FIELDS(statement, secret)
};
struct DealReply {
  protocol::KeyAcknowledgement statement;
  protocol::Signature signature{};
  TUVALO_FIELDS(statement, signature)
};
struct SecretRequest {
  protocol::Epoch epoch;
  TUVALO_FIELDS(epoch)
};
struct SecretReply {
  protocol::Epoch epoch;
  crypto::EpochSecret secret;
  TUVALO_FIELDS(epoch, secret)
};
using Message = std::variant<Deal, DealReply, SecretRequest, SecretReply>;

// An epoch has several until one is announced.
struct StoredSecret {
  protocol::Epoch epoch;
  crypto::EpochSecret secret;
  TUVALO_FIELDS(epoch, secret)
};

struct SendMessage {
  protocol::ValidatorIndex recipient = 0;  // never this validator
  Message message;
};
// Atomically replace the stored secrets with `secrets`, encrypted and synced, then call on_secrets_stored(`version`).
// Writes must complete in order.
struct StoreSecrets {
  uint64_t version = 0;
  std::vector<StoredSecret> secrets;
};
// Append `record` to this validator's lane.
struct SubmitRecord {
  Bytes record;
};
// Hand `keys` to the ingress, verification and execution.
struct PublishKeys {
  execution::KeyRing keys;
};
using Command = std::variant<SendMessage, StoreSecrets, SubmitRecord, PublishKeys>;

class KeyDealer {
 public:
  static constexpr Duration dealer_timeout = 400ms;
  static constexpr Duration retry_interval = 100ms;
  // Older secrets are deleted. A validator that is further behind catches up from a snapshot.
  static constexpr uint32_t retained_epoch_count = 32;

  // `stored` is what the last completed StoreSecrets wrote, or empty.
  KeyDealer(const protocol::ChainId& chain_id, protocol::ValidatorIndex self, const crypto::SigningKey& consensus_key,
            crypto::RandomSource& random, const std::vector<StoredSecret>& stored);
  ~KeyDealer();

  // Call it, in any order and any number of times, with every committee that the node learns: the genesis committee,
  // stored ones at start-up, those of verified epoch proofs, and BlockResult::next_epoch.
  void on_committee(const protocol::CommitteePtr& committee, Instant now);
  // Call it after each executed block with BlockResult::pending_epoch, and after loading a state.
  void on_pending_epoch(const std::optional<protocol::PendingEpoch>& pending, Instant now);
  void on_message(protocol::ValidatorIndex sender, const Message& message, Instant now);
  void on_secrets_stored(uint64_t version, Instant now);
  void on_tick(Instant now);

  std::vector<Command> take_commands();
  const execution::KeyRing& get_keys() const;

 private:
  class Machine;
  std::unique_ptr<Machine> machine_;
};

}  // namespace tuvalo::epochs
