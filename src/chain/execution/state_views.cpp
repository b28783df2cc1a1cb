#include "execution/state_views.hpp"

#include <bitset>

#include "execution/list_pages.hpp"
#include "execution/padding.hpp"

namespace tuvalo::execution {

using namespace protocol;
using exchange::AccountIndex;

namespace {

// Task sizes of roughly 100 to 400 µs.
constexpr size_t task_account_count = 128;
constexpr size_t task_listed_count = 4096;  // Of open orders and runs of used ids. One account can exceed it.
constexpr size_t task_dummy_count = 2048;
constexpr size_t prefetch_account_count = 16;
constexpr size_t reserved_view_bytes = 256;

// Those of compute_view_hash() and compute_page_hash(), with which traders check a heartbeat.
constexpr std::string_view view_tag = "tuvalo/account-view";
constexpr std::string_view page_tag = "tuvalo/list-page";

using SlotSet = std::bitset<heartbeat_slot_count>;

SlotSet find_due_slots(uint64_t previous_time_ms, uint64_t time_ms) {
  const uint64_t last_tick = time_ms / heartbeat_tick_ms;
  const uint64_t tick_count = std::min(last_tick - previous_time_ms / heartbeat_tick_ms, heartbeat_slot_count);
  SlotSet slots;
  for (uint64_t offset = 0; offset < tick_count; ++offset) slots.set((last_tick - offset) % heartbeat_slot_count);
  return slots;
}

struct SelectedAccounts {
  std::vector<AccountIndex> indexes;
  size_t slot_account_count = 0;  // The first of `indexes` were selected by their slots, and the rest by their updates.
};

SelectedAccounts select_accounts(const AccountTable& accounts, const SlotSet& due_slots, const Effects& effects) {
  const SlotSet slots = accounts.get_count() <= min_heartbeat_leaf_count ? ~SlotSet() : due_slots;
  std::vector<AccountIndex> indexes;
  for (size_t slot = 0; slot < slots.size(); ++slot) {
    if (slots[slot]) std::ranges::copy(accounts.get_slot_accounts(slot), std::back_inserter(indexes));
  }
  const size_t slot_account_count = indexes.size();
  for (const TouchedAccount& touched : effects.accounts) {
    if (touched.index && !slots[accounts[*touched.index].heartbeat_slot]) indexes.push_back(*touched.index);
  }
  return {std::move(indexes), slot_account_count};
}

// A path shows the leaf count. It follows from the block's time, the leaf count of the update tree and a power of two,
// since noise would average out over blocks and show the number of accounts. The margin covers uneven slots.
size_t compute_leaf_count(size_t account_count, const SlotSet& due_slots, size_t update_leaf_count, size_t real_count) {
  const size_t share = std::bit_ceil(account_count + account_count / 4) * due_slots.count() / heartbeat_slot_count;
  const size_t padded_count = std::max(share, min_heartbeat_leaf_count) + update_leaf_count;
  return real_count <= padded_count ? padded_count : std::bit_ceil(real_count);
}

// Returns where each task starts in `selected.indexes`, then their end. Long lists go to different tasks, and so to
// different threads. Only a scheduled heartbeat lists them.
std::vector<size_t> split_into_tasks(const StateData& state, const SelectedAccounts& selected) {
  const auto& [indexes, slot_account_count] = selected;
  std::vector<size_t> starts{0};
  size_t listed_count = 0;
  for (size_t end = 1; end <= indexes.size(); ++end) {
    if (end <= slot_account_count) listed_count += count_list_entries(state.exchange, indexes[end - 1]);
    if (end - starts.back() < task_account_count && listed_count < task_listed_count && end < indexes.size()) continue;
    starts.push_back(end);
    listed_count = 0;
  }
  return starts;
}

// Sets the salts and the hashes of `entries`, which have their encodings.
void hash_entries(const crypto::EpochSecret& secret, Height height, std::span<const AccountIndex> indexes,
                  std::span<HeartbeatEntry> entries) {
  const auto hash_each = [&](const auto& add_message) { return crypto::compute_hashes(entries.size(), add_message); };
  using crypto::HashBatch;
  // With a purpose of up to 5 letters, the function hashes one SHA-256 block.
  const auto salts =
      hash_each([&](HashBatch& batch, size_t i) { secret.add_prf(batch, "salt", height.value, indexes[i]); });
  const auto views =
      hash_each([&](HashBatch& batch, size_t i) { batch.add_tagged(view_tag, entries[i].view_encoding); });
  const auto pages =
      hash_each([&](HashBatch& batch, size_t i) { batch.add_tagged(page_tag, entries[i].page_encoding); });
  const auto leaves = hash_each([&](HashBatch& batch, size_t i) {
    Heartbeat& heartbeat = entries[i].heartbeat;
    heartbeat.salt = crypto::truncate_bytes<sizeof(Heartbeat::salt)>(salts[i]);
    heartbeat.view_hash = views[i];
    heartbeat.page_hash = pages[i];
    batch.add_encoded(Heartbeat::tag, heartbeat);
  });
  for (size_t i = 0; i < entries.size(); ++i) entries[i].leaf = leaves[i];
}

// Fills `entries` for the accounts of `indexes`, and returns the buffer that they refer to.
Bytes make_entries(const StateData& state, const crypto::EpochSecret& secret, const SlotSet& due_slots,
                   const ListPageMaker& pages, std::span<const AccountIndex> indexes,
                   std::span<HeartbeatEntry> entries) {
  Bytes buffer;
  buffer.reserve(indexes.size() * reserved_view_bytes);
  std::vector<size_t> offsets{0};  // Of each view and each page.
  for (size_t i = 0; i < indexes.size(); ++i) {
    if (i % prefetch_account_count == 0) {
      const auto batch = indexes.subspan(i, std::min(prefetch_account_count, indexes.size() - i));
      for (const AccountIndex next : batch) __builtin_prefetch(&state.accounts[next]);
      state.exchange.prefetch_views(batch);
    }
    const AccountIndex index = indexes[i];
    const Account& account = state.accounts[index];
    const auto append_encoding = [&](const auto& value) {
      Encoder(buffer).write(value);
      offsets.push_back(buffer.size());
    };
    const bool is_scheduled = due_slots[account.heartbeat_slot];
    const ListPage page = pages.make_page(index, is_scheduled);
    append_encoding(make_account_summary(state, index));
    append_encoding(page);
    entries[i] = {{.account = account.id, .update_height = account.update_height},
                  {},
                  {},
                  {},
                  !page.base_update_height,
                  is_scheduled};
  }
  const auto get_encoding = [&](size_t i) { return ByteView(buffer).subspan(offsets[i], offsets[i + 1] - offsets[i]); };
  for (size_t i = 0; i < entries.size(); ++i) {
    entries[i].view_encoding = get_encoding(2 * i);
    entries[i].page_encoding = get_encoding(2 * i + 1);
  }
  hash_entries(secret, state.cursor.height, indexes, entries);
  return buffer;
}

}  // namespace

std::shared_ptr<const StateViews> collect_state_views(const StateData& state, const Effects& effects,
                                                      uint64_t previous_time_ms, WorkerPool& pool) {
  auto views = std::make_shared<StateViews>();
  views->markets = list_markets(state.exchange);
  // No account registers before the first epoch key.
  if (!effects.block->key) return views;

  const crypto::EpochSecret& secret = effects.block->key->get_secret();
  const uint64_t height = state.cursor.height.value;
  const SlotSet due_slots = find_due_slots(previous_time_ms, state.time_ms);
  const SelectedAccounts selected = select_accounts(state.accounts, due_slots, effects);
  const std::vector<AccountIndex>& indexes = selected.indexes;
  const std::vector<size_t> task_starts = split_into_tasks(state, selected);
  const size_t leaf_count =
      compute_leaf_count(state.accounts.get_count(), due_slots, compute_update_leaf_count(effects), indexes.size());
  views->entries.resize(indexes.size());
  views->buffers.resize(task_starts.size() - 1);
  views->dummy_leaves.resize(leaf_count - indexes.size());

  const ListPageMaker pages(state, effects);
  const size_t dummy_task_count = (views->dummy_leaves.size() + task_dummy_count - 1) / task_dummy_count;
  pool.run_for_each(views->buffers.size() + dummy_task_count, 1, [&](size_t task) {
    if (task < views->buffers.size()) {
      const size_t begin = task_starts[task];
      const size_t count = task_starts[task + 1] - begin;
      views->buffers[task] = make_entries(state, secret, due_slots, pages, std::span(indexes).subspan(begin, count),
                                          std::span(views->entries).subspan(begin, count));
      return;
    }
    const size_t begin = (task - views->buffers.size()) * task_dummy_count;
    const std::vector<Hash> leaves = crypto::compute_hashes(
        std::min(task_dummy_count, views->dummy_leaves.size() - begin),
        [&](crypto::HashBatch& batch, size_t offset) { secret.add_prf(batch, "pad", height, begin + offset); });
    std::ranges::copy(leaves, &views->dummy_leaves[begin]);
  });
  return views;
}

}  // namespace tuvalo::execution
