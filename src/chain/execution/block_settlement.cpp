#include "execution/block_settlement.hpp"

#include <boost/endian/conversion.hpp>
#include <numeric>

#include "block_io/sort_by_prefix.hpp"
#include "execution/padding.hpp"
#include "protocol/note.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

// Task sizes of roughly 100 to 400 µs.
constexpr size_t task_account_count = 256;
constexpr size_t task_leaf_count = 256;
constexpr size_t task_output_count = 64;

// The indexes below `count`, ascending by get_value(index), whose first 8 bytes must be its most significant.
std::vector<uint32_t> sort_indexes(size_t count, const auto& get_value) {
  return sort_by_prefix(
      count,
      [&](uint32_t index) { return boost::endian::load_big_u64(reinterpret_cast<const uint8_t*>(&get_value(index))); },
      [&](uint32_t left, uint32_t right) { return get_value(left) < get_value(right); });
}

void run_both(WorkerPool& pool, const auto& first_task, const auto& second_task) {
  pool.run_for_each(2, 1, [&](size_t index) { index == 0 ? first_task() : second_task(); });
}

// The indexes of `items`, grouped by account slot and otherwise in order.
class SlotGroups {
 public:
  template <class Item>
  SlotGroups(const std::vector<Item>& items, size_t slot_count) : offsets_(slot_count + 2), indexes_(items.size()) {
    std::vector<uint32_t> slots(items.size());
    std::ranges::transform(items, slots.begin(), &Item::slot);
    for (const uint32_t slot : slots) ++offsets_[slot + 2];
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
    for (uint32_t index = 0; index < items.size(); ++index) indexes_[offsets_[slots[index] + 1]++] = index;
  }

  std::span<const uint32_t> get_indexes(size_t slot) const {
    return std::span(indexes_).subspan(offsets_[slot], offsets_[slot + 1] - offsets_[slot]);
  }

 private:
  std::vector<uint32_t> offsets_;
  std::vector<uint32_t> indexes_;
};

void set_position(std::vector<PositionUpdate>& positions, const FillEvent& fill) {
  auto position = std::ranges::lower_bound(positions, fill.market, {}, &PositionUpdate::market);
  if (position == positions.end() || position->market != fill.market) position = positions.emplace(position);
  *position = {fill.market, fill.position_size, fill.entry_notional};
}

// Builds one block's updates and outputs. Outputs are a phase of their own, so that the scalar multiplications of one
// busy account are spread over all threads.
class BlockSettlement {
 public:
  BlockSettlement(const Effects& effects, const StealthChannels& channels)
      : effects_(effects),
        channels_(channels),
        secret_(effects.block->key->get_secret()),
        height_(effects.block->block->height),
        outcome_groups_(effects.outcomes, effects.accounts.size()),
        event_groups_(effects.events, effects.accounts.size()),
        withdrawal_groups_(effects.withdrawals, effects.accounts.size()),
        slots_(sort_indexes(effects.accounts.size(),
                            [&](uint32_t slot) -> const AccountId& { return effects.accounts[slot].id; })),
        updates_(effects.accounts.size()) {
    note_offsets_.reserve(slots_.size() + 1);
    note_offsets_.push_back(0);
    for (const uint32_t slot : slots_)
      note_offsets_.push_back(note_offsets_.back() + effects.accounts[slot].note_count);
    notes_.resize(note_offsets_.back());
  }

  void settle(BlockResult& result, ResultHeader& header, WorkerPool& pool) {
    pool.run_parallel(updates_.size(), task_account_count, [&](size_t begin, size_t end) {
      const std::vector<Hash> salts = crypto::compute_hashes(end - begin, [&](crypto::HashBatch& batch, size_t offset) {
        secret_.add_prf(batch, "update-salt", height_.value, slots_[begin + offset]);
      });
      for (size_t index = begin; index < end; ++index) build_update(index, salts[index - begin]);
    });

    const size_t output_count = get_padded_count(notes_.size(), "output-count");
    output_groups_.resize((output_count + task_output_count - 1) / task_output_count);
    output_leaves_.resize(output_count);
    pool.run_for_each(output_groups_.size(), 1, [&](size_t group) { create_outputs(group); });

    // These have sequential steps, which overlap with the work on the others.
    const auto commit_outputs = [&] {
      const std::vector<uint32_t> indexes =
          sort_indexes(output_count, [&](uint32_t index) -> const crypto::StealthOutput& { return get_output(index); });
      run_both(
          pool, [&] { result.outputs = gather_outputs(indexes); },
          [&] {
            header.output_root = crypto::compute_merkle_root(
                output_count, [&](size_t rank) { return output_leaves_[indexes[rank]]; }, pool);
          });
    };
    run_both(pool, commit_outputs, [&] { result.updates = commit_updates(result.dummy_ids, pool); });
  }

 private:
  struct PendingNote {
    const TradingEvent* event = nullptr;
    const WithdrawalAuthorization* withdrawal = nullptr;
    Money balance;
    uint32_t update_index = 0;
    uint32_t offset = 0;  // among the update's notes
  };

  size_t get_padded_count(size_t real_count, std::string_view purpose) const {
    return compute_padded_count(real_count, secret_.compute_prf(purpose, height_.value));
  }

  void build_update(size_t index, const Hash& salt) {
    const uint32_t slot = slots_[index];
    const TouchedAccount& account = effects_.accounts[slot];
    AccountUpdate& update = updates_[index];
    update.account = account.id;
    update.height = height_;
    update.is_registered = account.index.has_value();
    update.is_compact = update.is_registered;
    update.previous_height = account.previous_height;
    update.salt = crypto::truncate_bytes<sizeof(crypto::Salt)>(salt);
    update.balance = account.balance;
    update.first_note_index = account.first_note_index;
    update.first_fill_number = account.first_fill_number;
    update.stealth_addresses.resize(account.note_count);

    const auto event_indexes = event_groups_.get_indexes(slot);
    update.events.reserve(event_indexes.size());
    for (const uint32_t event_index : event_indexes) {
      const TradingEvent& event = update.events.emplace_back(effects_.events[event_index].event);
      if (const auto* fill = std::get_if<FillEvent>(&event)) set_position(update.positions, *fill);
    }
    for (const uint32_t withdrawal_index : withdrawal_groups_.get_indexes(slot)) {
      update.withdrawals.push_back(effects_.withdrawals[withdrawal_index].authorization);
    }
    add_outcomes(update, outcome_groups_.get_indexes(slot), event_indexes);
    if (account.note_count > 0) prepare_notes(index);
  }

  void add_outcomes(AccountUpdate& update, std::span<const uint32_t> outcome_indexes,
                    std::span<const uint32_t> event_indexes) const {
    update.outcomes.reserve(outcome_indexes.size());
    uint32_t own_index = 0;
    const auto skip_events_before = [&](uint32_t block_index) {
      while (own_index < event_indexes.size() && event_indexes[own_index] < block_index) ++own_index;
      return own_index;
    };
    for (const uint32_t outcome_index : outcome_indexes) {
      const RawOutcome& raw = effects_.outcomes[outcome_index];
      const uint32_t begin = skip_events_before(raw.event_begin);
      const uint32_t end = skip_events_before(raw.event_end);
      update.outcomes.push_back({raw.order_id, raw.position, raw.refusal, begin, end - begin});
    }
  }

  // Walks backwards from the final balance.
  void prepare_notes(size_t index) {
    const AccountUpdate& update = updates_[index];
    Money balance = update.balance;
    auto offset = static_cast<uint32_t>(update.stealth_addresses.size());
    auto withdrawal = update.withdrawals.rbegin();
    for (auto event = update.events.rbegin(); event != update.events.rend(); ++event) {
      const std::optional<Money> amount = get_cash_change(*event);
      if (!amount) continue;
      const auto* authorization = std::holds_alternative<WithdrawalEvent>(*event) ? &*withdrawal++ : nullptr;
      --offset;
      notes_[note_offsets_[index] + offset] = {&*event, authorization, balance, static_cast<uint32_t>(index), offset};
      balance -= *amount;
    }
  }

  // Real outputs come first, in the order of `notes_`, and then the dummies.
  void create_outputs(size_t group) {
    const size_t begin = group * task_output_count;
    const size_t end = std::min(begin + task_output_count, output_leaves_.size());
    const size_t real_end = std::clamp(notes_.size(), begin, end);
    std::vector<crypto::StealthChannel::OutputRequest> requests;
    requests.reserve(real_end - begin);
    for (size_t index = begin; index < real_end; ++index) {
      const PendingNote& pending = notes_[index];
      const TouchedAccount& account = effects_.accounts[slots_[pending.update_index]];
      const crypto::StealthChannel& channel = *channels_[*account.index];
      const uint64_t note_index = account.first_note_index + pending.offset;
      Note note = make_note(*pending.event, effects_.block->block->version).value();
      note.balance = pending.balance;
      if (pending.withdrawal != nullptr) {
        note.withdrawal_id = pending.withdrawal->id;
        note.destination = pending.withdrawal->destination;
      }
      requests.push_back({&channel, note_index, encode_note(note, derive_note_mask(channel, note_index))});
    }
    std::vector<crypto::StealthOutput>& outputs = output_groups_[group];
    outputs = crypto::StealthChannel::create_outputs(requests);
    for (size_t index = begin; index < end; ++index) {
      if (index < real_end) {
        updates_[notes_[index].update_index].stealth_addresses[notes_[index].offset] = outputs[index - begin].address;
      } else {
        outputs.push_back(crypto::create_dummy_output(secret_, height_.value, index));
      }
      output_leaves_[index] = compute_output_leaf(outputs[index - begin]);
    }
  }

  const crypto::StealthOutput& get_output(size_t index) const {
    return output_groups_[index / task_output_count][index % task_output_count];
  }

  std::vector<crypto::StealthOutput> gather_outputs(std::span<const uint32_t> indexes) const {
    std::vector<crypto::StealthOutput> outputs;
    outputs.reserve(indexes.size());
    for (const uint32_t index : indexes) outputs.push_back(get_output(index));
    return outputs;
  }

  AccountUpdates commit_updates(std::vector<AccountId>& dummy_ids, WorkerPool& pool) {
    std::vector<Hash> leaves(compute_update_leaf_count(effects_));
    dummy_ids.resize(leaves.size() - updates_.size());
    std::vector<Bytes> encodings(updates_.size());
    pool.run_parallel(leaves.size(), task_leaf_count, [&](size_t begin, size_t end) {
      crypto::HashBatch batch(end - begin);
      Bytes buffer;
      for (size_t index = begin; index < std::min(end, updates_.size()); ++index) {
        buffer.clear();
        Encoder(buffer).write(updates_[index]);
        encodings[index] = buffer;
        batch.add_tagged(AccountUpdate::tag, buffer);
      }
      for (size_t index = std::max(begin, updates_.size()); index < end; ++index)
        secret_.add_prf(batch, "dummy-update", height_.value, index);
      batch.take_hashes(std::span(leaves).subspan(begin, end - begin));
    });
    for (size_t index = 0; index < dummy_ids.size(); ++index) {
      Hash& leaf = leaves[updates_.size() + index];
      dummy_ids[index] = crypto::truncate_bytes<sizeof(AccountId)>(leaf);
      leaf = compute_dummy_leaf(dummy_ids[index]);
    }
    return {std::move(updates_), leaves, std::move(encodings)};
  }

  const Effects& effects_;
  const StealthChannels& channels_;
  const crypto::EpochSecret& secret_;
  Height height_;
  SlotGroups outcome_groups_;
  SlotGroups event_groups_;
  SlotGroups withdrawal_groups_;
  std::vector<uint32_t> slots_;  // ascending by account id, like `updates_`
  std::vector<AccountUpdate> updates_;
  std::vector<size_t> note_offsets_;
  std::vector<PendingNote> notes_;
  // Unsorted. Each task allocates its own group, so the page faults of a large block are parallel too.
  std::vector<std::vector<crypto::StealthOutput>> output_groups_;
  std::vector<Hash> output_leaves_;
};

}  // namespace

void settle_accounts(const Effects& effects, const StealthChannels& channels, BlockResult& result, ResultHeader& header,
                     WorkerPool& pool) {
  BlockSettlement(effects, channels).settle(result, header, pool);
}

}  // namespace tuvalo::execution
