#include "load/sender.hpp"

#include <future>

#include "client/signing_batch.hpp"
#include "util/assert.hpp"

namespace tuvalo::load {
namespace {

// After this many orders the loop reads its sockets, so a burst does not delay the replies to its first orders.
constexpr size_t max_orders_per_task = 256;

}  // namespace

struct Sender::Chunk {
  struct Order {
    protocol::Expiry expiry;
    protocol::StreamPosition stream;
    crypto::SignedAction signed_action;
    protocol::OrderId id{};
  };

  std::vector<ScheduledAction> actions;
  std::vector<Order> orders;  // One per action.
  std::atomic<bool> is_signed = false;
};

Result<> Sender::add_client(client::ClientOptions options, const std::vector<const Trader*>& traders) {
  options.max_pending_order_count = context_.max_unresolved_count;
  options.signing_pool = &context_.signing_pool;
  auto client =
      TUVALO_TRY(client::start_client(options, {loop_, context_.clock, crypto::get_system_random(), tracker_}));
  loop_.post([this, client = std::move(client), traders, path = options.promise_path] {
    if (path == client::PromisePath::direct) direct_clients_.push_back(client.get());
    clients_.push_back(client);
    for (const Trader* trader : traders) {
      tracker_.add_trader(trader->account, trader->index, trader->progress);
      TUVALO_ASSERT(client->add_account({.key = trader->key}).has_value());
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

bool Sender::are_direct_paths_ready() {
  const auto reply = std::make_shared<std::promise<bool>>();
  auto future = reply->get_future();
  loop_.post(
      [this, reply] { reply->set_value(std::ranges::all_of(direct_clients_, &client::Client::is_direct_path_ready)); });
  return future.get();
}

void Sender::set_start_time(Instant start_time) {
  loop_.post([this, start_time] {
    start_time_ = start_time;
    tracker_.set_start_time(start_time);
  });
}

void Sender::schedule_actions(std::vector<ScheduledAction> actions) {
  scheduled_count_ += actions.size();
  unsigned_count_ += actions.size();
  auto chunk = std::make_shared<Chunk>();
  chunk->orders.resize(actions.size());
  chunk->actions = std::move(actions);
  loop_.post([this, chunk = std::move(chunk)] { start_signing(chunk); });
}

void Sender::start_signing(const std::shared_ptr<Chunk>& chunk) {
  // The expiry is extended by the blocks that pass before the order leaves, so it is the default one by then.
  const Duration lead_time = start_time_ + chunk->actions.back().intended_time - context_.clock.get_now();
  const Duration block_interval = std::chrono::milliseconds(context_.verifier->get_genesis()->block_interval_ms);
  const uint64_t lead_blocks = (std::max(lead_time, Duration::zero()) + block_interval - 1us) / block_interval;
  const uint64_t expiry_blocks = std::min(protocol::default_expiry_blocks + lead_blocks, protocol::max_expiry_blocks);
  for (size_t index = 0; index < chunk->actions.size(); ++index) {
    const Trader& trader = *chunk->actions[index].trader;
    client::Client& client = *clients_[trader.client_index];
    Chunk::Order& order = chunk->orders[index];
    // A client without an expiry rejects the order when it is submitted.
    order.expiry = client.get_expiry(expiry_blocks).value_or(protocol::Expiry{});
    protocol::AccountAction body{trader.account, chunk->actions[index].action};
    client.assign_stream_position(body, order.expiry);
    order.stream = body.stream;
  }
  context_.signing_pool.post([this, chunk] { sign_chunk(*chunk); });
  chunks_.push_back(chunk);
  if (chunks_.size() == 1) send_due_orders();
}

void Sender::sign_chunk(Chunk& chunk) {
  const protocol::ChainId& chain_id = context_.verifier->get_chain_id();
  crypto::SeededRandom salts(crypto::get_system_random().generate_bytes<32>());
  client::SigningBatch batch;
  for (size_t index = 0; index < chunk.actions.size(); ++index) {
    const auto& [trader, intended_time, action] = chunk.actions[index];
    Chunk::Order& order = chunk.orders[index];
    const auto bytes =
        protocol::encode_action({order.expiry, protocol::AccountAction{trader->account, action, order.stream}});
    order.signed_action = {.action = bytes, .signer = trader->key.get_public_key(), .salt = salts.generate_bytes<16>()};
    order.id = crypto::compute_commitment(chain_id, order.signed_action);
    batch.add(trader->key, order.id, order.signed_action.signature);
  }
  batch.sign_all();
  unsigned_count_ -= chunk.actions.size();
  chunk.is_signed = true;
}

void Sender::send_due_orders() {
  const Duration elapsed = context_.clock.get_now() - start_time_;
  for (size_t sent_count = 0; !chunks_.empty(); ++sent_count) {
    const Chunk& chunk = *chunks_.front();
    const Duration delay = chunk.actions[next_index_].intended_time - elapsed;
    lag_.store(-delay, std::memory_order_relaxed);
    if (delay > Duration::zero() || !chunk.is_signed) {
      return loop_.post_after(std::max(delay, context_.send_interval), [this] { send_due_orders(); });
    }
    if (sent_count == max_orders_per_task) return loop_.post([this] { send_due_orders(); });
    send_order(chunk, next_index_++);
    if (next_index_ == chunk.actions.size()) {
      chunks_.pop_front();
      next_index_ = 0;
    }
  }
}

void Sender::send_order(const Chunk& chunk, size_t index) {
  const auto& [trader, intended_time, action] = chunk.actions[index];
  const Chunk::Order& order = chunk.orders[index];
  const uint64_t tag = tracker_.add_order({.id = order.id,
                                           .trader = trader->index,
                                           .expiry = order.expiry,
                                           .action = action,
                                           .stream = order.stream,
                                           .intended_time = intended_time},
                                          trader->origin);
  const client::SubmitResult submitted =
      tracker_.get_unresolved_count() > context_.max_unresolved_count
          ? tl::unexpected(client::SubmitError::too_many_pending_orders)
          : clients_[trader->client_index]->submit_signed(trader->account, order.signed_action, tag);
  if (!submitted) tracker_.reject_order(tag, get_name(submitted.error()));
}

}  // namespace tuvalo::load
