// A chain without consensus, for tests and benchmarks: it makes finalized blocks from what is submitted, executes them,
// reports prices, deals keys and changes epochs.
#pragma once

#include <map>
#include <set>

#include "block_io/deposit_seal.hpp"
#include "crypto/bundle_testing.hpp"
#include "execution/deposit_tracker.hpp"
#include "execution/settler.hpp"
#include "execution/state.hpp"
#include "protocol/bundle.hpp"
#include "protocol/chain_testing.hpp"
#include "protocol/single_action_testing.hpp"
#include "util/assert.hpp"

namespace tuvalo::execution {

using namespace protocol;

// Operator `index` joins with the descriptor of `key_index`.
inline ProvenJoin make_proven_join(uint64_t index, uint64_t key_index, Stake amount) {
  const GenesisValidator validator{make_descriptor(key_index), make_operator_key(index).get_public_key(), amount};
  return {{validator.descriptor, amount},
          {"test", make_consensus_key(key_index).sign(compute_possession_hash("test", validator))}};
}

class ExecutedChain : public TestChain {
 public:
  // Runs until epoch 1 has begun, in protocol `version`.
  explicit ExecutedChain(const Genesis& chain_genesis = make_test_genesis(),
                         ProtocolVersion version = latest_protocol_version)
      : TestChain(with_protocol_version(chain_genesis, version)),
        state(State::create(genesis).value()),
        settler(chain_id),
        keys(chain_id),
        prices(genesis.markets.size(), test_price),
        dealer_version(version) {
    run_to_next_epoch();
  }

  ProtocolVersion get_next_version() const {
    return state.get_next_epoch() ? state.get_next_epoch()->version : state.get_committee()->get_version();
  }
  Expiry get_expiry() const { return {state.get_height() + default_expiry_blocks, UINT64_MAX}; }

  crypto::SignedBundle sign(const crypto::SigningKey& key, std::span<const Action> actions, bool is_atomic = false) {
    return crypto::sign_bundle(chain_id, key, encode_bundle(actions, is_atomic), random.generate_bytes<16>());
  }
  crypto::SignedBundle sign(const crypto::SigningKey& key, const Action& action) {
    return sign(key, std::span(&action, 1));
  }

  // Returns the id of the first action. For a block of a frozen version, the bundle's one action becomes a single
  // order.
  OrderId submit(const crypto::SignedBundle& bundle) {
    // The pinned roots of release 0.3.0 depend on the salts, and its chain drew a session key here.
    if (submitted_epochs_.insert(get_epoch()).second) random.generate_bytes<32>();
    if (get_next_version() > last_frozen_version)
      return orders.emplace_back(crypto::attach_proofs(chain_id, bundle))->fingerprint.commitment;
    return submit_single_order(convert_to_single_order(bundle));
  }
  // For a block of a frozen version.
  OrderId submit_single_order(const crypto::SignedAction& order) {
    single_orders_.push_back(order);
    return crypto::compute_commitment(chain_id, order.salt, order.signer, order.action);
  }
  OrderId submit(const crypto::TraderKeys& trader, const AccountOperation& operation) {
    return submit(sign(trader.account_key, {get_expiry(), AccountAction{trader.get_account_id(), operation}}));
  }

  Register make_registration(const crypto::TraderKeys& trader) const {
    const auto public_keys = *state.get_committee()->get_info().keys;
    return {trader.stealth_public_keys, *crypto::prove_viewer_possession(chain_id, public_keys, trader.viewer_key)};
  }
  OrderId submit_registration(const crypto::TraderKeys& trader) {
    return submit(sign(trader.account_key, {get_expiry(), make_registration(trader)}));
  }

  void submit_record(const Record& record, const crypto::SigningKey& key) {
    records_.push_back(sign_record(chain_id, record, key));
  }
  void submit_record(Bytes record) { records_.push_back(std::move(record)); }

  // Returns the record.
  Bytes attest(ValidatorIndex validator, const std::vector<Deposit>& deposits) {
    const crypto::SigningKey key = make_consensus_key(validator);
    const uint64_t sequence = state.get_committee()->get_version() < 3 ? 0 : ++attestation_count_;
    submit_record(seal_deposits(*keys.find_key(get_epoch()), key.get_public_key(), deposits, random, sequence), key);
    return records_.back();
  }
  void attest_by_all(const std::vector<Deposit>& deposits) {
    for (const ValidatorInfo& member : state.get_committee()->get_validators()) attest(member.index, deposits);
  }
  void deposit(const AccountId& account, Money amount, DepositTarget target = DepositTarget::account) {
    attest_by_all({{next_deposit_id++, target, account, amount}});
  }

  crypto::TraderKeys add_trader(uint64_t index, Money balance = to_usd(100'000)) {
    crypto::TraderKeys trader = make_trader(index);
    deposit(trader.get_account_id(), balance);
    submit_registration(trader);
    run_block();
    return trader;
  }

  // Takes what was submitted. Orders go in lane 0, and each record in a lane of its own.
  FullBlock make_block() {
    add_validator_records();
    const Epoch epoch = state.get_next_epoch() ? state.get_next_epoch()->epoch : get_epoch();
    if (epoch.value > 0 && !keys.has_key(epoch)) keys = keys.with_secret(epoch, get_secret(epoch));
    FullBlock full;
    const auto add_batch = [&](ValidatorIndex lane, BatchBody contents, Verdict batch_verdict) {
      const BatchHeader header{.epoch = epoch, .lane = lane};
      full.batches.push_back(
          {std::make_shared<Batch>(Batch{Hashed(header), {}, std::move(contents)}), std::move(batch_verdict)});
    };
    const EpochKeyPtr key = keys.find_key(key_epoch.value_or(get_epoch()));
    BatchBody body = orders.empty() ? BatchBody() : key->seal_batch(std::exchange(orders, {}));
    if (!single_orders_.empty())
      body.orders =
          seal_single_orders(chain_id, key->get_secret(), key->get_epoch().value, std::exchange(single_orders_, {}));
    add_batch(0, std::move(body), std::exchange(verdict, {}));
    for (Bytes& record : std::exchange(records_, {})) {
      BatchBody record_body;
      record_body.records.push_back(std::move(record));
      add_batch(full.batches.size(), std::move(record_body), {});
    }
    Block block = start_block(time_ms += 50);
    block.epoch = epoch;
    block.payload.lane_tips = lane_tips;
    block.payload.arrival_ranks = std::exchange(arrival_ranks, {});
    block.version = get_next_version();
    full.block = finish_block(std::move(block));
    return full;
  }

  const BlockResult& run_block() {
    blocks.push_back(make_block());
    const OpenedBlockPtr opened = open_block(blocks.back(), state.get_cursor(), keys, pool).value();
    results.push_back(settler.settle(state.apply(opened), pool, &state_proofs));
    committee = state.get_committee();
    return *results.back();
  }
  void run_blocks(uint64_t count) {
    for (uint64_t i = 0; i < count; ++i) run_block();
  }
  // Through the first block of the next epoch.
  void run_to_next_epoch() {
    for (const Epoch epoch = get_epoch(); get_epoch() == epoch;) run_block();
  }

  // In the last block.
  const AccountUpdate* find_update(const AccountId& account) const {
    const auto index = results.back()->updates.find_index(account);
    return index ? &results.back()->updates.get_updates()[*index] : nullptr;
  }
  // Over all blocks, joined by commas: "ok" or the refusal's name for each outcome of `id`.
  std::string get_outcomes(const OrderId& id) const {
    std::string text;
    for (const BlockResultPtr& result : results) {
      for (const AccountUpdate& update : result->updates.get_updates()) {
        for (const OrderOutcome& outcome : update.outcomes) {
          if (outcome.order_id != id) continue;
          text += fmt::format("{}{}", text.empty() ? "" : ",", outcome.refusal ? get_name(*outcome.refusal) : "ok");
        }
      }
    }
    return text;
  }
  std::string run_order(const OrderId& id) {
    run_block();
    return get_outcomes(id);
  }

  KeyAnnouncement make_announcement() const {
    const PendingEpoch pending = *state.get_pending_epoch();
    KeyAnnouncement announcement{
        {compute_pending_hash(pending, dealer_version), get_secret(pending.epoch).derive_public_keys()}};
    for (const ValidatorInfo& member : pending.validators) {
      if (absent.contains(member.index) || state.get_committee()->find_validator(member.index) == nullptr) continue;
      const Hash message = compute_signing_hash(chain_id, announcement.statement);
      announcement.signatures.push_back({member.index, make_consensus_key(member.index).sign(message)});
    }
    return announcement;
  }

  State state;
  Settler settler;
  KeyRing keys;
  InlinePool pool;
  crypto::SeededRandom random{1};
  uint64_t time_ms = 1'800'000'000'000;
  uint64_t next_deposit_id = 0;

  std::vector<Price> prices;        // what validators report, every 20 blocks
  std::set<ValidatorIndex> absent;  // they neither report nor acknowledge keys. Validator 0 proposes every block.
  bool is_dealing = true;
  ProtocolVersion dealer_version;              // the highest version of the release that deals keys
  std::vector<crypto::PlainBundlePtr> orders;  // of the next block
  std::optional<Epoch> key_epoch;              // that `orders` are sealed under; by default, the current one
  Verdict verdict;                             // on `orders`
  LaneTips lane_tips;                          // of the next block
  ArrivalRanks arrival_ranks;                  // of the next block

  std::vector<FullBlock> blocks;
  std::vector<BlockResultPtr> results;
  StateProofsPtr state_proofs;  // of the last block

 private:
  void add_validator_records() {
    const auto pending = state.get_pending_epoch();
    const bool is_unknown_to_dealer = dealer_version <= last_frozen_version &&
                                      dealer_version == state.get_committee()->get_version() && pending &&
                                      get_epoch().value > 0 && pending->height == state.get_cursor().epoch_first_height;
    if (pending && is_dealing && !is_unknown_to_dealer) submit_record(make_announcement(), make_consensus_key(0));
    if (last_block->height.value % 20 != 0) return;
    for (const ValidatorInfo& member : state.get_committee()->get_validators()) {
      if (!absent.contains(member.index))
        submit_record(OracleReport{time_ms, prices}, make_consensus_key(member.index));
    }
  }

  std::vector<crypto::SignedAction> single_orders_;
  std::vector<Bytes> records_;
  uint64_t attestation_count_ = 0;
  std::set<Epoch> submitted_epochs_;
};

}  // namespace tuvalo::execution
