// What the public binary endpoints return, as docs/protocol.md and docs/http-api.md define it.
#pragma once

#include "audit/codec.hpp"
#include "protocol/account_update.hpp"
#include "protocol/public_result.hpp"

namespace tuvalo::audit {

using protocol::AccountId;
using protocol::AccountOperation;
using protocol::AccountUpdate;
using protocol::ActionRefusal;
using protocol::CancelOrder;
using protocol::DepositEvent;
using protocol::FillEvent;
using protocol::FillType;
using protocol::Hash;
using protocol::MarketId;
using protocol::MarketParameters;
using protocol::Money;
using protocol::OrderAcceptedEvent;
using protocol::OrderOutcome;
using protocol::PlaceOrder;
using protocol::PositionUpdate;
using protocol::PublicResult;
using protocol::Refusal;
using protocol::Signature;
using protocol::Size;
using protocol::StreamPosition;
using protocol::TradingAction;
using protocol::TradingEvent;
using protocol::TradingRefusal;
using protocol::Withdraw;

using Height = uint64_t;
using TraderIndex = uint32_t;

// An action executes in a block of height h with h <= expiry height <= h + this.
inline constexpr Height max_expiry_blocks = 40;

using ChainParameters = ByteArray<68>;  // No check reads its fields.

struct ValidatorAddresses {
  std::string peer;
  std::string sync;
  std::string client;
  std::string http;
};

struct GenesisValidator {
  std::string name;
  Hash consensus_key;
  Hash tls_key;
  ValidatorAddresses addresses;
  Hash operator_key;
  uint64_t stake;
};

struct Genesis {
  std::string name;
  uint8_t proof_profile;
  uint32_t proof_iteration_count;
  uint32_t block_interval_ms;
  uint64_t snapshot_blocks;
  ChainParameters parameters;
  int64_t insurance_fund;
  std::vector<MarketParameters> markets;
  std::vector<GenesisValidator> validators;
};

struct ValidatorInfo {
  uint16_t index;
  std::string name;
  uint64_t stake;
  Hash consensus_key;
  Hash tls_key;
  ValidatorAddresses addresses;
};

struct EpochInfo {
  uint32_t epoch;
  std::vector<ValidatorInfo> validators;
  uint8_t version;  // Zero in epoch 0, which has no keys.
  ByteArray<64> keys;

  static void visit_fields(auto& self, const auto& visit) {
    visit(self.epoch, self.validators, self.version);
    if (self.version != 0) visit(self.keys);
  }
};

struct ValidatorSignature {
  uint16_t signer;
  Signature signature;
};

struct ResultHeader {
  uint32_t epoch;
  Height height;
  Hash block_hash;
  uint64_t time_ms;
  Hash previous_root;
  Hash history_root;
  uint32_t order_count;
  Hash verdict_hash;
  Hash update_root;
  uint32_t output_count;
  Hash output_root;
  Hash public_hash;
  std::optional<Hash> next_epoch_hash;
};

struct ResultCertificate {
  ResultHeader header;
  std::vector<ValidatorSignature> signatures;
};

struct EpochProof {
  ResultCertificate certificate;
  EpochInfo info;
};

struct QuorumCertificate {
  uint32_t epoch;
  uint64_t round;
  Hash block_hash;
  std::vector<ValidatorSignature> signatures;
};

struct LaneTip {
  uint16_t lane;
  uint64_t sequence;
  Hash digest;
};

template <class Rank>
struct RankRun {
  Rank rank;             // Its highest value defers the orders.
  uint8_t repeat_count;  // The run has one more order than this.
};

using RankRuns = std::variant<std::vector<RankRun<uint8_t>>, std::vector<RankRun<uint16_t>>>;

struct Block {
  uint32_t epoch;
  uint64_t round;
  Height height;
  uint8_t flags;
  uint16_t proposer;
  uint64_t time_ms;
  QuorumCertificate parent;
  std::vector<LaneTip> lane_tips;
  std::optional<ResultCertificate> result_certificate;
  std::optional<EpochInfo> next_epoch;
  RankRuns inherited_ranks;
  RankRuns carried_ranks;

  int get_version() const { return (flags >> 1) + 1; }
  bool is_epoch_tail() const { return (flags & 1) != 0; }
  static void visit_fields(auto& self, const auto& visit) {
    visit(self.epoch, self.round, self.height, self.flags, self.proposer, self.time_ms, self.parent, self.lane_tips,
          self.result_certificate, self.next_epoch);
    if (self.get_version() == 2) visit(std::get<0>(self.inherited_ranks), std::get<0>(self.carried_ranks));
    if (self.get_version() > 2) visit(self.inherited_ranks, self.carried_ranks);
  }
};

struct StealthOutput {
  ByteArray<16> tag;
  Hash address;
  ByteArray<112> sealed_note;
};

struct PublishedResult {
  Block block;
  ResultCertificate certificate;
  PublicResult public_result;
  std::vector<StealthOutput> outputs;
};

// An order in a batch of protocol version 1.
struct Envelope {
  uint32_t key_epoch;
  ByteArray<16> mask_tag;
  Hash masked_key;
  uint64_t masked_sequence;
  Hash commitment;
  ByteArray<228> ciphertext;
  ByteArray<128> proof;
};

struct Witness {
  Hash commitment;
  Signature sealed_signature;
  ByteArray<128> proof;
};

struct BatchHeader {
  uint32_t epoch;
  uint16_t lane;
  uint64_t sequence;
  Hash previous_digest;
  uint32_t order_count;
  Hash witness_hash;  // Without entries, the Merkle root over the ids of the envelopes.
  Hash content_hash;
};

struct VerifiedBatch {
  BatchHeader header;
  Signature signature;
  uint32_t envelope_count;  // UINT32_MAX announces entries instead.
  std::vector<Envelope> envelopes;
  uint32_t key_epoch;
  ByteArray<16> nonce;
  std::vector<ByteArray<160>> entries;
  std::vector<Witness> witnesses;  // Not encoded: they come from /v1/raw/witnesses.
  std::vector<std::string> records;
  std::vector<uint16_t> invalid_indexes;

  static void visit_fields(auto& self, const auto& visit) {
    visit(self.header, self.signature, self.envelope_count);
    if (self.envelope_count == UINT32_MAX) {
      visit(self.key_epoch, self.nonce, self.entries);
    } else if constexpr (requires { self.envelopes.clear(); }) {
      if (self.envelope_count > UINT16_MAX) throw DecodeError("a batch has too many envelopes");
      self.envelopes.resize(self.envelope_count);
    }
    for (auto& envelope : self.envelopes) visit(envelope);
    visit(self.records, self.invalid_indexes);
  }
};

struct FullBlock {
  Block block;
  std::vector<VerifiedBatch> batches;
};

}  // namespace tuvalo::audit
