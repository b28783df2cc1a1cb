#include "execution/settler.hpp"

#include "execution/block_settlement.hpp"
#include "frozen/execution/block_settlement.hpp"
#include "protocol/note.hpp"
#include "util/assert.hpp"

namespace tuvalo::execution {

using namespace protocol;

constexpr size_t task_channel_count = 32;  // about 400 µs

Settler::Settler(const ChainId& chain_id) : chain_id_(chain_id), last_root_(chain_id) {}

BlockResultPtr Settler::settle(const Effects& effects, WorkerPool& pool, StateProofsPtr* state_proofs) {
  const Hashed<Block>& block = *effects.block->block;
  TUVALO_ASSERT(block.height == get_height() + 1);
  auto result = std::make_shared<BlockResult>();
  ResultHeader header{.epoch = block.epoch,
                      .height = block.height,
                      .block_hash = block.hash,
                      .time_ms = block.time_ms,
                      .previous_root = last_root_,
                      .history_root = history_.get_root(),
                      .order_count = static_cast<uint32_t>(effects.block->order_count),
                      .verdict_hash = effects.block->verdict_hash,
                      .public_hash = compute_hash(effects.public_result)};
  header.output_root = compute_output_root({});
  const auto commit_accounts = [&] {
    if (!effects.block->key) return;
    derive_channels(effects, pool);
    const auto settle = block.version <= last_frozen_version ? frozen::settle_accounts : settle_accounts;
    settle(effects, channels_, *result, header, pool);
  };
  const auto commit_state = [&] {
    if (!effects.state_views) return;
    auto proofs = std::make_shared<const StateProofs>(effects.state_views);
    header.state_roots = effects.state_roots;
    header.state_roots->heartbeat_root = proofs->get_tree().get_root();
    header.state_roots->markets_hash = compute_markets_hash(proofs->get_markets());
    if (state_proofs != nullptr) *state_proofs = std::move(proofs);
  };
  pool.run_for_each(2, 1, [&](size_t task) { task == 0 ? commit_accounts() : commit_state(); });
  header.output_count = static_cast<uint32_t>(result->outputs.size());
  header.update_root = result->updates.get_root();
  if (effects.next_epoch) header.next_epoch_hash = compute_hash(*effects.next_epoch);

  result->header = Hashed<ResultHeader>(header);
  result->public_result = effects.public_result;
  result->next_epoch = effects.next_epoch;
  result->pending_epoch = effects.pending_epoch;
  result->is_snapshot_height = effects.is_snapshot_height;
  result->revoked_keys = effects.revoked_keys;
  result->activities = effects.activities;
  result->stream_gaps = effects.stream_gaps;
  last_root_ = result->header.hash;
  history_.append(last_root_, &result->history_nodes);
  return result;
}

void Settler::derive_channels(const Effects& effects, WorkerPool& pool) {
  const EpochKey& key = *effects.block->key;
  if (std::exchange(channel_epoch_, key.get_epoch()) != key.get_epoch()) channels_.clear();
  std::vector<const TouchedAccount*> missing;
  for (const TouchedAccount& account : effects.accounts) {
    if (account.note_count == 0) continue;
    if (*account.index >= channels_.size()) channels_.resize(*account.index + 1);
    if (!channels_[*account.index]) missing.push_back(&account);
  }
  pool.run_parallel(missing.size(), task_channel_count, [&](size_t begin, size_t end) {
    std::vector<crypto::StealthRecipient> recipients;
    for (size_t i = begin; i < end; ++i) recipients.push_back({missing[i]->id, missing[i]->stealth_keys});
    const StealthChannels derived =
        crypto::StealthChannel::derive_for_validator(chain_id_, key.get_epoch().value, key.get_secret(), recipients);
    for (size_t i = begin; i < end; ++i) {
      TUVALO_ASSERT(derived[i - begin]);  // Registration checked the keys.
      channels_[*missing[i]->index] = derived[i - begin];
    }
  });
}

void Settler::encode_to(Encoder& encoder) const { encoder.write(chain_id_, last_root_, history_); }

void Settler::decode_from(Decoder& decoder) {
  *this = Settler();
  decoder.read(chain_id_, last_root_, history_);
}

}  // namespace tuvalo::execution
