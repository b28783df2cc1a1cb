#include "execution/open_block.hpp"

#include "block_io/deposit_seal.hpp"
#include "crypto/possession.hpp"
#include "frozen/execution/open_block.hpp"
#include "protocol/bundle.hpp"
#include "util/assert.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

// How many records of each kind one lane may put in one block. The rest are skipped and their senders repeat them, so
// a faulty validator cannot make a block slow to apply. In the order of protocol::Record's alternatives.
constexpr std::array<uint32_t, std::variant_size_v<Record>> max_lane_record_counts{32, 8, 2, 32, 4, 2, 2};

// Below this many envelopes, waking other threads costs more than it saves.
constexpr size_t task_envelope_count = 256;
constexpr size_t task_registration_count = 16;

struct RawRecord {
  ValidatorIndex lane = 0;
  ByteView bytes;
};

std::vector<RawRecord> select_records(const FullBlock& block) {
  std::vector<RawRecord> records;
  boost::container::flat_map<std::pair<ValidatorIndex, uint8_t>, uint32_t> counts;
  for (const auto& [batch, verdict] : block.batches) {
    const ValidatorIndex lane = batch->header.lane;
    for (const Bytes& bytes : batch->body.records) {
      if (bytes.empty() || bytes[0] >= max_lane_record_counts.size()) continue;
      if (++counts[{lane, bytes[0]}] <= max_lane_record_counts[bytes[0]]) records.push_back({lane, bytes});
    }
  }
  return records;
}

// Uses only the keys that are in use at one block, so the result never depends on which others a validator has.
class BlockOpener {
 public:
  BlockOpener(KeyRing keys, std::vector<Epoch> key_epochs)
      : keys_(std::move(keys)), key_epochs_(std::move(key_epochs)) {}

  std::vector<OpenedOrder> open_orders(const VerifiedBatch& entry, DecryptedBatchPtr& carried) const {
    std::vector<OpenedOrder> orders(entry.batch->body.get_order_count());
    std::vector<bool> is_rejected(orders.size());
    for (const uint16_t index : entry.verdict.invalid_indexes) {
      if (index < orders.size()) is_rejected[index] = true;
    }
    const Epoch key_epoch(entry.batch->body.orders.entries.key_epoch);
    if (!is_in_use(key_epoch)) return orders;
    const EpochKeyPtr key = keys_.find_key(key_epoch);
    carried = key->open_batch(*entry.batch);
    if (!carried) return orders;
    key->forget_batch(entry.batch->header.hash);
    std::vector<BundledAction> actions;
    for (const crypto::OpenedBundle& bundle : carried->bundles) {
      const auto first_flag = is_rejected.begin() + bundle.first_index;
      if (std::none_of(first_flag, first_flag + bundle.entry.slot_count, std::identity()))
        open_bundle(*carried, bundle, actions, orders);
    }
    return orders;
  }

  // An action may have been sealed again since its proof was made, so either key will do.
  void verify_registrations(std::span<OpenedOrder* const> orders) const {
    std::vector<crypto::PossessionClaim> claims;
    for (const OpenedOrder* order : orders) {
      const auto& [keys, proof] = std::get<Register>(order->action.body);
      claims.push_back({{crypto::derive_account_id(order->signer), keys}, proof});
    }
    for (const Epoch epoch : key_epochs_) {
      const std::vector<bool> verdicts =
          crypto::verify_viewer_possessions(keys_.get_chain_id(), keys_.find_key(epoch)->get_secret(), claims);
      for (size_t i = 0; i < orders.size(); ++i) orders[i]->has_valid_possession_proof |= verdicts[i];
    }
  }

  std::optional<OpenedRecord> open_record(const RawRecord& raw) const {
    auto record = protocol::open_record(keys_.get_chain_id(), raw.bytes);
    if (!record) return std::nullopt;
    OpenedRecord opened{raw.lane, std::move(*record)};
    if (const auto* attestation = std::get_if<DepositAttestation>(&opened.record.record)) {
      if (!is_in_use(attestation->key_epoch)) return std::nullopt;
      auto deposits = open_deposits(*keys_.find_key(attestation->key_epoch), opened.record.signer, *attestation);
      if (!deposits) return std::nullopt;
      opened.deposits = std::move(deposits->deposits);
      opened.sequence = deposits->sequence;
    }
    return opened;
  }

 private:
  bool is_in_use(Epoch epoch) const { return std::ranges::find(key_epochs_, epoch) != key_epochs_.end(); }

  // A malformed bundle gets one outcome, under its first id.
  static void open_bundle(const DecryptedBatch& batch, const crypto::OpenedBundle& bundle,
                          std::vector<BundledAction>& actions, std::span<OpenedOrder> orders) {
    const bool is_well_formed = decode_bundle(batch.get_view(bundle), actions);
    const BundleHeader header = decode_bundle_header(bundle.entry.header);
    if (!is_well_formed) actions.push_back({{header.expiry}});
    for (const auto& [action, slot_index] : actions) {
      const size_t index = bundle.first_index + slot_index;
      orders[index] = {.is_valid = true,
                       .is_well_formed = is_well_formed,
                       .action = action,
                       .signer = bundle.entry.signer,
                       .id = batch.commitments[index],
                       .is_atomic = header.is_atomic};
    }
    for (OpenedOrder& slot : orders.subspan(bundle.first_index + 1, bundle.entry.slot_count - 1))
      slot.continues_bundle = true;
  }

  KeyRing keys_;
  std::vector<Epoch> key_epochs_;
};

OpenedBlockPtr open_live_block(const FullBlock& block, const KeyRing& keys, std::vector<Epoch> key_epochs,
                               WorkerPool& pool) {
  auto opened = std::make_shared<OpenedBlock>();
  opened->block = block.block;
  opened->verdict_hash = block.compute_verdict_hash();
  if (!key_epochs.empty()) opened->key = keys.find_key(key_epochs.front());
  const BlockOpener opener(keys, std::move(key_epochs));

  for (const VerifiedBatch& entry : block.batches) opened->order_count += entry.batch->body.get_order_count();
  opened->orders.resize(block.batches.size());
  opened->carried_entries.resize(block.batches.size());
  const size_t grain = std::max<size_t>(1, block.batches.size() * task_envelope_count / (opened->order_count + 1));
  std::vector<std::vector<OpenedOrder*>> batch_registrations(block.batches.size());
  pool.run_for_each(block.batches.size(), grain, [&](size_t i) {
    opened->orders[i] = opener.open_orders(block.batches[i], opened->carried_entries[i]);
    for (OpenedOrder& order : opened->orders[i]) {
      if (std::holds_alternative<Register>(order.action.body)) batch_registrations[i].push_back(&order);
    }
  });
  std::vector<OpenedOrder*> registrations;
  for (const auto& orders : batch_registrations)
    registrations.insert(registrations.end(), orders.begin(), orders.end());
  pool.run_parallel(registrations.size(), task_registration_count, [&](size_t begin, size_t end) {
    opener.verify_registrations(std::span(registrations).subspan(begin, end - begin));
  });

  const std::vector<RawRecord> raw_records = select_records(block);
  std::vector<std::optional<OpenedRecord>> records(raw_records.size());
  pool.run_for_each(records.size(), 4, [&](size_t i) { records[i] = opener.open_record(raw_records[i]); });
  for (std::optional<OpenedRecord>& record : records) {
    if (record) opened->records.push_back(std::move(*record));
  }
  return opened;
}

}  // namespace

Result<OpenedBlockPtr, MissingKey> open_block(const FullBlock& block, const EpochCursor& cursor, const KeyRing& keys,
                                              WorkerPool& pool) {
  // Records are checked against the chain id of `keys`, so a default one would silently reject them all.
  TUVALO_ASSERT(keys.get_chain_id() != ChainId{});
  std::vector<Epoch> key_epochs = cursor.get_required_key_epochs(*block.block);
  for (const Epoch epoch : key_epochs) {
    if (!keys.has_key(epoch)) return tl::unexpected(MissingKey{epoch});
  }
  const auto open = block.block->version <= last_frozen_version ? frozen::open_frozen_block : open_live_block;
  return open(block, keys, std::move(key_epochs), pool);
}

}  // namespace tuvalo::execution
