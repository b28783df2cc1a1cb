#include "ledger/chain_testing.hpp"

#include "crypto/bundle_testing.hpp"
#include "protocol/limits.hpp"
#include "protocol/single_action_testing.hpp"
#include "storage/storage_testing.hpp"

namespace tuvalo::ledger {

using namespace protocol;
using storage::require_value;

constexpr size_t batch_order_count = 1000;

namespace {

Genesis make_genesis(uint64_t epoch_blocks) {
  Genesis genesis = make_test_genesis();
  genesis.snapshot_blocks = TradingChain::snapshot_blocks;
  genesis.parameters.epoch_blocks = epoch_blocks;
  return genesis;
}

crypto::SealedOrders seal_orders(const ChainId& chain_id, const execution::EpochKey& key, ProtocolVersion version,
                                 std::span<const crypto::PlainBundlePtr> bundles) {
  if (version > last_frozen_version) return key.seal_batch(bundles).orders;
  std::vector<crypto::SignedAction> orders;
  for (const crypto::PlainBundlePtr& plain : bundles) orders.push_back(convert_to_single_order(plain->bundle));
  return seal_single_orders(chain_id, key.get_secret(), key.get_epoch().value, orders);
}

}  // namespace

TradingChain::TradingChain(uint64_t epoch_blocks, ProtocolVersion version)
    : TestChain(with_protocol_version(make_genesis(epoch_blocks), version)), version_(version) {
  for (size_t index = 0; index < trader_count; ++index) traders_.push_back(make_trader(index));
  epoch_keys = execution::KeyRing(chain_id);
  state_ = require_value(execution::State::create(genesis));
  settler_ = execution::Settler(chain_id);
  blocks_.push_back({last_block});
  results_.emplace_back();
}

void TradingChain::add_block(size_t extra_order_count) {
  const BlockPtr parent = last_block;
  if (parent->payload.next_epoch) committee = require_value(Committee::create(chain_id, *parent->payload.next_epoch));
  Block block = start_block(parent->time_ms + (parent->height + 1 == late_block_height ? 51 : 50));
  block.version = committee->get_version();
  block.parent = {{{parent->epoch, parent->round, parent->hash}}};
  if (!parent->payload.next_epoch && state_.get_next_epoch()) {
    block.payload.result_certificate = make_certificate(parent->height, 3);
    block.payload.next_epoch = state_.get_next_epoch();
  }

  std::vector<BatchBody> bodies(1);
  if (state_.get_pending_epoch()) bodies[0].records.push_back(make_key_announcement(*state_.get_pending_epoch()));
  const std::vector<crypto::PlainBundlePtr> orders = make_orders(block, extra_order_count);
  for (size_t offset = 0; offset < orders.size(); offset += batch_order_count) {
    if (offset > 0) bodies.emplace_back();
    const auto part = std::span(orders).subspan(offset, std::min(batch_order_count, orders.size() - offset));
    bodies.back().orders = seal_orders(chain_id, *epoch_keys.find_key(block.epoch), block.version, part);
  }
  std::vector<VerifiedBatch> batches;
  batches.reserve(bodies.size());
  for (BatchBody& body : bodies) {
    batches.push_back(append_batch(block, (block.height.value + batches.size()) % validator_count, std::move(body)));
  }
  sort_for_execution(batches, block.height);
  if (block.height == invalid_order_height) batches[0].verdict.invalid_indexes = {0};
  blocks_.push_back({finish_block(block), std::move(batches)});
  const auto opened = execution::open_block(blocks_.back(), state_.get_cursor(), epoch_keys, pool_).value();
  results_.push_back(settler_.settle(state_.apply(opened), pool_));
}

ResultCertificate TradingChain::make_certificate(Height height, size_t signer_count) const {
  ResultCertificate certificate{get_result(height).header};
  certificate.signatures = sign_result(certificate, signer_count);
  return certificate;
}

AccountId TradingChain::get_account_id(size_t trader_index) const { return traders_[trader_index].get_account_id(); }

std::vector<Height> TradingChain::get_update_heights(size_t trader_index) const {
  std::vector<Height> heights;
  for (Height height(1); height <= get_height(); ++height) {
    if (get_result(height).updates.find_index(get_account_id(trader_index))) heights.push_back(height);
  }
  return heights;
}

Bytes TradingChain::make_key_announcement(const PendingEpoch& pending) {
  const crypto::EpochSecret secret = get_secret(pending.epoch);
  epoch_keys = epoch_keys.with_secret(pending.epoch, secret);
  const Hash pending_hash = compute_pending_hash(pending, version_);
  const KeyAcknowledgement statement{pending_hash, secret.derive_public_keys()};
  return sign_record(chain_id, KeyAnnouncement{statement, sign_by_first(statement, 3)}, validator_keys[0]);
}

// They are unsigned, because execution takes signatures on the verdict's word.
std::vector<crypto::PlainBundlePtr> TradingChain::make_orders(const Block& block, size_t extra_order_count) {
  const execution::EpochKeyPtr key = epoch_keys.find_key(block.epoch);
  if (key == nullptr) return {};
  const crypto::EpochPublicKeys public_keys = key->get_secret().derive_public_keys();
  std::vector<crypto::PlainBundlePtr> orders;
  const auto add_order = [&](size_t trader_index, const ActionBody& body) {
    crypto::SignedBundle bundle = encode_bundle({{block.height, UINT64_MAX}, body});
    bundle.signer = traders_[trader_index].account_key.get_public_key();
    bundle.salt = random_.generate_bytes<16>();
    orders.push_back(crypto::attach_proofs(chain_id, bundle));
  };
  const auto add_cancel = [&](size_t trader_index) {
    add_order(trader_index, AccountAction{get_account_id(trader_index), CancelOrder{random_.generate_u64()}});
  };
  for (size_t index = 0; index < trader_count; ++index) {
    if (!state_.get_account_view(get_account_id(index))) {
      const crypto::ViewerKey& viewer_key = traders_[index].viewer_key;
      add_order(index, Register{traders_[index].stealth_public_keys,
                                crypto::prove_viewer_possession(chain_id, public_keys, viewer_key).value()});
    } else if (block.height >= first_trading_height && block.height.value % (uint64_t{1} << index) == 0) {
      add_cancel(index);
    }
  }
  for (size_t index = 0; index < extra_order_count; ++index) add_cancel(0);
  return orders;
}

}  // namespace tuvalo::ledger
