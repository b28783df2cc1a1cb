#include "load/sender.hpp"

#include <future>

#include "util/assert.hpp"

namespace tuvalo::load {
namespace {

// After this many orders the loop reads its sockets, so a burst does not delay the replies to its first orders.
constexpr size_t max_orders_per_task = 256;

// The number of the first `actions` that one trader sends at once and that form an atomic bundle, or 0.
size_t count_atomic_actions(std::span<const ScheduledAction> actions) {
  using namespace protocol;
  size_t count = 0;
  bool has_placement = false;
  // An action takes at most two slots.
  for (const auto& [trader, time, operation] :
       actions.first(std::min(actions.size(), crypto::max_bundle_slot_count / 2))) {
    const auto* order = std::get_if<PlaceOrder>(std::get_if<TradingAction>(&operation));
    const bool fits = order != nullptr ? is_passive(*order) : is_named_cancel(operation) && !has_placement;
    if (!fits || trader != actions[0].trader || time != actions[0].intended_time) break;
    has_placement = order != nullptr;
    ++count;
  }
  return has_placement ? count : 0;
}

}  // namespace

bool is_missing_updates(const client::Client& client, const protocol::AccountId& account) {
  return !client.get_status().validator || client.is_fetching_updates(account);
}

Result<> Sender::add_client(client::ClientOptions options, const std::vector<const Trader*>& traders) {
  options.max_pending_order_count = context_.max_unresolved_count;
  options.signing_pool = context_.signs_on_pool ? &context_.pool : nullptr;
  auto client =
      TUVALO_TRY(client::start_client(options, {loop_, context_.clock, crypto::get_system_random(), tracker_}));
  loop_.post([this, client = std::move(client), traders, path = options.promise_path] {
    if (path == client::PromisePath::direct) direct_clients_.push_back(client.get());
    clients_.push_back(client);
    for (const Trader* trader : traders) {
      tracker_.add_trader(trader->account, trader->index, trader->progress);
      TUVALO_ASSERT(client->add_account({.key = trader->key}).has_value());
      accounts_.emplace_back(client.get(), trader->account);
    }
  });
  ++client_count_;
  return {};
}

Result<protocol::MarketsSnapshot> Sender::read_markets() {
  const auto reply = std::make_shared<std::promise<Result<protocol::MarketsSnapshot>>>();
  auto future = reply->get_future();
  loop_.post([this, reply] {
    clients_.front()->read_markets(
        [reply](Result<protocol::MarketsSnapshot> markets) { reply->set_value(std::move(markets)); });
  });
  return future.get();
}

bool Sender::check_on_loop(std::function<bool()> check) {
  const auto reply = std::make_shared<std::promise<bool>>();
  auto future = reply->get_future();
  loop_.post([reply, check = std::move(check)] { reply->set_value(check()); });
  return future.get();
}

bool Sender::are_direct_paths_ready() {
  return check_on_loop([this] { return std::ranges::all_of(direct_clients_, &client::Client::is_direct_path_ready); });
}

bool Sender::are_updates_delivered() {
  return check_on_loop([this] {
    return std::ranges::none_of(accounts_,
                                [](const auto& entry) { return is_missing_updates(*entry.first, entry.second); });
  });
}

void Sender::set_start_time(Instant start_time) {
  loop_.post([this, start_time] {
    start_time_ = start_time;
    tracker_.set_start_time(start_time);
  });
}

void Sender::schedule_actions(std::vector<ScheduledAction> actions) {
  scheduled_count_ += actions.size();
  loop_.post([this, actions = std::move(actions)]() mutable {
    chunks_.push_back(std::move(actions));
    if (chunks_.size() == 1) send_due_orders();
  });
}

void Sender::send_due_orders() {
  const Duration elapsed = context_.clock.get_now() - start_time_;
  for (size_t sent_count = 0; !chunks_.empty(); ++sent_count) {
    const ScheduledAction& next = chunks_.front()[next_index_];
    const Duration delay = next.intended_time - elapsed;
    lag_.store(-delay, std::memory_order_relaxed);
    if (delay > Duration::zero())
      return loop_.post_after(std::max(delay, context_.send_interval), [this] { send_due_orders(); });
    const bool continues_batch = next.trader == last_sent_.trader && next.intended_time == last_sent_.intended_time;
    if (sent_count >= max_orders_per_task + (continues_batch ? crypto::max_bundle_slot_count : 0))
      return loop_.post([this] { send_due_orders(); });
    last_sent_ = next;
    const auto remaining = std::span(chunks_.front()).subspan(next_index_);
    const size_t atomic_count = context_.sends_atomic_bundles ? count_atomic_actions(remaining) : 0;
    atomic_count > 0 ? send_atomic_bundle(remaining.first(atomic_count)) : send_order(next);
    next_index_ += std::max<size_t>(atomic_count, 1);
    if (next_index_ == chunks_.front().size()) {
      chunks_.pop_front();
      next_index_ = 0;
    }
  }
}

void Sender::send_order(const ScheduledAction& scheduled) {
  const auto& [trader, intended_time, action] = scheduled;
  const uint64_t tag =
      tracker_.add_order({.trader = trader->index, .action = action, .intended_time = intended_time}, trader->origin);
  const Result<void, client::SubmitError> queued =
      tracker_.get_unresolved_count() > context_.max_unresolved_count
          ? tl::unexpected(client::SubmitError::too_many_pending_orders)
          : clients_[trader->client_index]->enqueue(trader->account, action, {.tag = tag});
  if (!queued) tracker_.reject_order(tag, get_name(queued.error()));
}

void Sender::send_atomic_bundle(std::span<const ScheduledAction> actions) {
  const Trader& trader = *actions.front().trader;
  tracker_.reserve_consecutive_tags(actions.size());
  std::vector<protocol::AccountOperation> operations;
  std::vector<uint64_t> tags;
  for (const ScheduledAction& scheduled : actions) {
    operations.push_back(scheduled.action);
    tags.push_back(tracker_.add_order(
        {.trader = trader.index, .action = scheduled.action, .intended_time = scheduled.intended_time}, trader.origin));
  }
  const client::BatchResult ids = tracker_.get_unresolved_count() > context_.max_unresolved_count
                                      ? tl::unexpected(client::SubmitError::too_many_pending_orders)
                                      : clients_[trader.client_index]->submit_batch(
                                            trader.account, operations, {.first_tag = tags[0], .is_atomic = true});
  if (ids) return;
  for (const uint64_t tag : tags) tracker_.reject_order(tag, get_name(ids.error()));
}

}  // namespace tuvalo::load
