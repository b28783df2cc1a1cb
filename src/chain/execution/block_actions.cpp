#include "execution/block_actions.hpp"

#include <boost/container/static_vector.hpp>

#include "util/assert.hpp"

namespace tuvalo::execution {

using namespace protocol;
using exchange::PendingAction;

namespace {

constexpr size_t batch_size = exchange::prefetch_batch_size;
// Of each bundle. The processor prefetches the rest of a longer one by itself.
constexpr size_t max_prefetched_slots = 8;

template <class T>
using PrefetchBatch = boost::container::static_vector<T, batch_size>;

void add_bundle(const StateData& state, BundleSlots slots, BlockActions& block) {
  AdmittedBundle& bundle = block.bundles.emplace_back(&slots.front());
  bundle.action_begin = static_cast<uint32_t>(block.actions.size());
  const auto* first_body = std::get_if<AccountAction>(&slots.front().action.body);
  if (!slots.front().is_well_formed || first_body == nullptr) return;
  bundle.account = state.accounts.find_index(first_body->account);
  for (const OpenedOrder& slot : slots) {
    if (slot.is_valid) block.actions.push_back({&slot.id, &std::get<AccountAction>(slot.action.body)});
  }
  bundle.action_count = static_cast<uint32_t>(block.actions.size()) - bundle.action_begin;
}

// Cancels whose cache misses overlap.
class CancelBatch {
 public:
  explicit CancelBatch(StateData& state) : state_(state) {}

  void add_cancel(const AdmittedBundle& bundle, ActionRef& action) {
    exchange::prefetch_line(&state_.accounts[*bundle.account]);
    pending_.push_back({*bundle.account, &std::get<TradingAction>(action.body->operation)});
    sources_.emplace_back(bundle.first_order, &action);
    if (pending_.size() == batch_size) execute_cancels();
  }

  void execute_cancels() {
    exchange::Exchange& exchange = state_.exchange;
    exchange.prefetch({pending_.data(), pending_.size()});
    for (size_t index = 0; index < pending_.size(); ++index) {
      const auto [account, cancel] = pending_[index];
      const auto [first_order, action] = sources_[index];
      if (!state_.accounts[account].is_authorized(first_order->signer, state_.time_ms) ||
          !exchange.is_resting(account, std::get<CancelOrder>(*cancel)))
        continue;
      const exchange::TradingResult result = exchange.apply(account, *cancel);
      TUVALO_ASSERT(result && exchange.get_events().size() == 1);
      action->removed_size = std::get<OrderCancelledEvent>(exchange.get_events().front().event).remaining_size;
      exchange.clear_events();
    }
    pending_.clear();
    sources_.clear();
  }

 private:
  StateData& state_;
  PrefetchBatch<PendingAction> pending_;
  PrefetchBatch<std::pair<const OpenedOrder*, ActionRef*>> sources_;
};

}  // namespace

BlockActions admit_bundles(StateData& state, std::span<const BundleSlots> bundles) {
  BlockActions block;
  block.bundles.reserve(bundles.size());
  size_t slot_count = 0;
  for (const BundleSlots slots : bundles) slot_count += slots.size();
  block.actions.reserve(slot_count);
  while (!bundles.empty()) {
    const auto batch = bundles.first(std::min(bundles.size(), batch_size));
    bundles = bundles.subspan(batch.size());
    std::array<uint32_t, batch_size> id_hashes{};
    for (size_t index = 0; index < batch.size(); ++index) {
      if (index < bundles.size())
        exchange::prefetch_objects(bundles[index].first(std::min(bundles[index].size(), max_prefetched_slots)));
      id_hashes[index] = ReplayWindow::compute_hash(batch[index].front().id);
      state.replay_window.prefetch(batch[index].front().action.expiry.height, id_hashes[index]);
    }
    for (size_t index = 0; index < batch.size(); ++index) {
      const OpenedOrder& first = batch[index].front();
      const Height expiry = first.action.expiry.height;
      if (first.is_valid && ReplayWindow::is_in_window(expiry, state.cursor.height) &&
          state.replay_window.insert(expiry, first.id, id_hashes[index]))
        add_bundle(state, batch[index], block);
    }
  }
  state.replay_window.end_block(state.cursor.height);
  return block;
}

void execute_resting_cancels(StateData& state, BlockActions& block) {
  CancelBatch batch(state);
  for (const AdmittedBundle& bundle : block.bundles) {
    if (!bundle.account || bundle.first_order->action.expiry.time_ms < state.time_ms) continue;
    for (ActionRef& action : std::span(block.actions).subspan(bundle.action_begin, bundle.action_count)) {
      if (is_named_cancel(action.body->operation)) batch.add_cancel(bundle, action);
    }
  }
  batch.execute_cancels();
}

void ActionPrefetcher::prefetch_next_bundles() {
  PrefetchBatch<PendingAction> pending;
  const size_t begin_index = end_index_;
  for (size_t count = 0; count < batch_size && end_index_ < block_.bundles.size(); ++end_index_) {
    const AdmittedBundle& bundle = block_.bundles[end_index_];
    count += std::max<size_t>(bundle.action_count, 1);
    if (!bundle.account) continue;
    exchange::prefetch_line(&state_.accounts[*bundle.account]);
    state_.streams.prefetch_account(*bundle.account);
    for (const ActionRef& action : std::span(block_.actions).subspan(bundle.action_begin, bundle.action_count)) {
      const auto* trading = std::get_if<TradingAction>(&action.body->operation);
      if (trading == nullptr || action.removed_size.value != 0) continue;
      if (pending.size() == batch_size) {
        state_.exchange.prefetch({pending.data(), pending.size()});
        pending.clear();
      }
      pending.push_back({*bundle.account, trading});
    }
  }
  state_.exchange.prefetch({pending.data(), pending.size()});
  for (const AdmittedBundle& bundle : std::span(block_.bundles).subspan(begin_index, end_index_ - begin_index)) {
    if (bundle.account) state_.streams.prefetch_streams(*bundle.account);
  }
}

}  // namespace tuvalo::execution
