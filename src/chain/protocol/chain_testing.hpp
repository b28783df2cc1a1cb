// The chain under every unit test that needs one: a genesis with known keys, its blocks, its committees and their
// signatures. The fixtures of execution, api, ingress and ledger derive from it, and differ in how a block gets its
// result.
#pragma once

#include "crypto/keys.hpp"
#include "protocol/block.hpp"
#include "protocol/genesis.hpp"
#include "protocol/limits.hpp"
#include "protocol/records.hpp"
#include "protocol/signature_checker.hpp"

namespace tuvalo::protocol {

constexpr Money to_usd(int64_t usd) { return Money(usd * micro_usd_per_usd); }
constexpr Stake to_stake(uint64_t usd) { return Stake(usd * micro_usd_per_usd); }

inline crypto::SigningKey make_role_key(std::string_view role, uint64_t index) {
  return crypto::SigningKey::from_seed(crypto::hash_encoded(role, index));
}
inline crypto::SigningKey make_consensus_key(uint64_t index) { return make_role_key("test/consensus-key", index); }
inline crypto::SigningKey make_operator_key(uint64_t index) { return make_role_key("test/operator-key", index); }
inline crypto::TraderKeys make_trader(uint64_t index) {
  return crypto::TraderKeys::from_seed(crypto::hash_encoded("test/trader", index));
}

inline ValidatorDescriptor make_descriptor(uint64_t index) {
  return {fmt::format("validator-{}", index), make_consensus_key(index).get_public_key(),
          crypto::hash_encoded("test/tls-key", index)};
}

// One market whose price starts at `test_price`, where one lot is worth 100 USD.
inline constexpr Price test_price{1'000'000};

inline Genesis make_test_genesis(const std::vector<uint64_t>& stakes_usd = {10'000, 10'000, 10'000, 10'000}) {
  Genesis genesis{.name = "test", .proof_profile = crypto::ProofProfile::none, .proof_iteration_count = 0};
  genesis.markets = {{.name = "BTCUSDC"}};
  for (const uint64_t stake : stakes_usd) {
    const size_t index = genesis.validators.size();
    genesis.validators.push_back({make_descriptor(index), make_operator_key(index).get_public_key(), to_stake(stake)});
  }
  return genesis;
}

// A chain of version 1 has the genesis of one of version 2.
inline Genesis with_protocol_version(Genesis genesis, ProtocolVersion version) {
  genesis.protocol_version = std::max(version, unstated_genesis_version);
  return genesis;
}

// The hash that validators acknowledge in a release whose highest protocol version is `version`.
inline Hash compute_pending_hash(const PendingEpoch& pending, ProtocolVersion version) {
  if (version > last_frozen_version) return compute_hash(pending);
  return crypto::hash_encoded(
      version == first_protocol_version ? PendingEpoch::version_1_tag : PendingEpoch::version_2_tag, pending);
}

class TestChain {
 public:
  explicit TestChain(Genesis chain_genesis)
      : genesis(std::move(chain_genesis)),
        chain_id(genesis.compute_chain_id()),
        committee(create_genesis_committee(genesis).value()),
        last_block(make_genesis_block(chain_id)) {
    while (validator_keys.size() < genesis.validators.size())
      validator_keys.push_back(make_consensus_key(validator_keys.size()));
  }

  static crypto::EpochSecret get_secret(Epoch epoch) {
    return crypto::EpochSecret(crypto::hash_encoded("test/epoch-secret", epoch));
  }
  Height get_height() const { return last_block->height; }
  Epoch get_epoch() const { return committee->get_epoch(); }

  // Signatures of the first `signer_count` validators.
  template <class Statement>
  SignatureSet sign_by_first(const Statement& statement, size_t signer_count) const {
    const Hash message = compute_signing_hash(chain_id, statement);
    SignatureSet signatures;
    for (size_t signer = 0; signer < signer_count; ++signer) {
      signatures.push_back({static_cast<ValidatorIndex>(signer), validator_keys[signer].sign(message)});
    }
    return signatures;
  }
  SignatureSet sign_result(const ResultCertificate& certificate, size_t signer_count) const {
    return sign_by_first(certificate.get_statement(), signer_count);
  }

  Genesis genesis;
  ChainId chain_id;
  std::vector<crypto::SigningKey> validator_keys;
  CommitteePtr committee;
  BlockPtr last_block;

 protected:
  // The next block, in the committee's epoch, with no batches and no parent certificate.
  Block start_block(uint64_t time_ms) const {
    return {.epoch = get_epoch(),
            .round = last_block->round + 1,
            .height = get_height() + 1,
            .time_ms = time_ms,
            .payload = {last_block->payload.lane_tips}};
  }
  static VerifiedBatch append_batch(Block& block, ValidatorIndex lane, BatchBody body) {
    const LaneTip tip = get_lane_tip(block.payload.lane_tips, lane);
    const Hashed header(BatchHeader{block.epoch, lane, tip.sequence + 1, tip.digest, body.compute_digest()});
    const BatchPtr batch = std::make_shared<Batch>(Batch{header, {}, std::move(body)});
    set_lane_tip(block.payload.lane_tips, batch->get_tip());
    return {batch};
  }
  BlockPtr finish_block(Block block) { return last_block = std::make_shared<Hashed<Block>>(std::move(block)); }

  // Signs `header` with just over a third of the validators, or two thirds if it announces an epoch.
  ResultCertificate certify_result(const ResultHeader& header) const {
    ResultCertificate certificate{Hashed(header)};
    certificate.signatures = sign_result(certificate, (header.next_epoch_hash ? 2 : 1) * validator_keys.size() / 3 + 1);
    return certificate;
  }
  // Moves to the next epoch with the same validators, and announces it in `header`.
  void end_epoch(ResultHeader& header, ProtocolVersion version = latest_protocol_version) {
    const Epoch epoch = get_epoch() + 1;
    const EpochInfo info{epoch, committee->get_validators(), get_secret(epoch).derive_public_keys(), version};
    header.next_epoch_hash = compute_hash(info);
    committee = Committee::create(chain_id, info).value();
  }
};

}  // namespace tuvalo::protocol
