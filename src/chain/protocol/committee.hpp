// The validator set of one epoch: stakes, thresholds, the leader schedule and sets of validators' signatures.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "crypto/epoch_key.hpp"
#include "protocol/types.hpp"

namespace tuvalo::protocol {

// Each is "host:port".
struct ValidatorAddresses {
  std::string peer;    // consensus and lanes, mutual TLS
  std::string sync;    // snapshots and old blocks, mutual TLS
  std::string client;  // traders, TLS
  std::string http;    // public reads
  TUVALO_FIELDS(peer, sync, client, http)
  bool operator==(const ValidatorAddresses&) const = default;
};

struct ValidatorInfo {
  ValidatorIndex index = 0;
  std::string name;
  Stake stake;
  PublicKey consensus_key{};
  FixedBytes<32> legacy_tls_key{};  // see ValidatorDescriptor
  ValidatorAddresses addresses;
  TUVALO_FIELDS(index, name, stake, consensus_key, legacy_tls_key, addresses)
  bool operator==(const ValidatorInfo&) const = default;
};

struct EpochInfo {
  static constexpr std::string_view tag = "tuvalo/epoch";
  Epoch epoch;
  std::vector<ValidatorInfo> validators;              // ascending by index
  std::optional<crypto::EpochPublicKeys> keys;        // absent in epoch 0, which takes no orders
  ProtocolVersion version = latest_protocol_version;  // ignored without `keys`

  ProtocolVersion get_version() const { return keys ? version : first_protocol_version; }

  // The byte before `keys` is 0 if they are absent, and otherwise the version.
  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);
};

struct ValidatorSignature {
  ValidatorIndex signer = 0;
  Signature signature{};
  TUVALO_FIELDS(signer, signature)
  bool operator==(const ValidatorSignature&) const = default;
};
// Ascending by signer.
using SignatureSet = std::vector<ValidatorSignature>;

enum class Threshold : uint8_t {
  one_honest,  // more than a third of stake
  quorum,      // more than two-thirds of stake
};

// Immutable, so threads share it freely.
class Committee {
 public:
  // Fails on an empty or oversized set, unordered indexes, a zero or overflowing total stake, or a repeated key.
  [[nodiscard]] static Result<std::shared_ptr<const Committee>> create(const ChainId& chain_id, EpochInfo info);

  const ChainId& get_chain_id() const { return chain_id_; }
  const Hashed<EpochInfo>& get_info() const { return info_; }
  Epoch get_epoch() const { return info_.epoch; }
  ProtocolVersion get_version() const { return info_.get_version(); }
  const std::vector<ValidatorInfo>& get_validators() const { return info_.validators; }
  // Null for a non-member.
  const ValidatorInfo* find_validator(ValidatorIndex index) const;
  // Zero for a non-member, and for a newcomer that has not been present yet.
  Stake get_stake(ValidatorIndex index) const;
  Stake get_total_stake() const { return total_stake_; }
  bool is_reached(Threshold threshold, Stake stake) const;

  // Rounds are shared out by stake, evenly spread, in a cycle that depends on the validator set alone.
  ValidatorIndex get_leader(Round round) const { return leaders_[round.value % leaders_.size()]; }

 private:
  Committee(const ChainId& chain_id, EpochInfo info, Stake total_stake);

  ChainId chain_id_;
  Hashed<EpochInfo> info_;
  Stake total_stake_;
  std::vector<ValidatorIndex> leaders_;
};
using CommitteePtr = std::shared_ptr<const Committee>;

}  // namespace tuvalo::protocol
