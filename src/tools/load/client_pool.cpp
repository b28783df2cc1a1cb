#include "load/client_pool.hpp"

namespace tuvalo::load {
namespace {

// Clients hear of a block only if it touches their accounts, so one more asks this often, to time every block.
constexpr Duration block_poll_interval = 10ms;
// Consecutive orders use the same client, so that a batch stays together.
constexpr uint64_t ids_per_client_turn = 256;

}  // namespace

ClientPool::ClientPool(net::Runtime& runtime, const SenderContext& context, const Options& options, size_t thread_count)
    : context_(context), options_(options) {
  for (size_t index = 0; index < thread_count; ++index) {
    net::Loop& loop = runtime.create_loop(fmt::format("load-{}", index), net::Priority::latency_critical);
    senders_.push_back(std::make_unique<Sender>(loop, context));
  }
}

Result<> ClientPool::connect(const devnet::Devnet& devnet, size_t trader_count, std::span<const PlannedClient> plan) {
  traders_.resize((trader_count + options_.shard_count - 1 - options_.shard_index) / options_.shard_count);
  context_.pool.run_parallel(traders_.size(), 64, [&](size_t begin, size_t end) {
    for (size_t position = begin; position < end; ++position) {
      const auto index = static_cast<uint32_t>(position * options_.shard_count + options_.shard_index);
      const crypto::TraderKeys keys = devnet.derive_trader_keys(index);
      traders_[position].push_back({index, keys.account_key, keys.get_account_id()});
    }
  });

  const size_t validator_count = devnet.genesis.validators.size();
  // Clients of similar load get different validators, and each shard starts at another validator.
  size_t next_validator = options_.shard_index * validator_count / options_.shard_count;
  std::map<uint32_t, protocol::ValidatorIndex> validators_by_trader;
  for (const PlannedClient& planned : plan) {
    Sender& sender = *senders_[planned.thread_index];
    // A trader's clients use one validator, so its lane is as hot as with one client.
    const auto [entry, is_first_client] =
        validators_by_trader.try_emplace(planned.traders.front(), next_validator % validator_count);
    std::deque<Trader>& copies = traders_[planned.traders.front() / options_.shard_count];
    if (is_first_client) {
      ++next_validator;
    } else {
      copies.push_back(copies.front());
      copies.front().progress->has_several_clients = true;
    }
    std::vector<const Trader*> members;
    for (const uint32_t index : planned.traders) {
      Trader& trader = traders_[index / options_.shard_count].back();
      trader.sender_index = planned.thread_index;
      trader.client_index = sender.get_client_count();
      trader.origin = {planned.traders.front(), planned.is_light};
      members.push_back(&trader);
    }
    client::ClientOptions options{.verifier = context_.verifier, .max_bundle_size = options_.max_bundle_size};
    if (!planned.is_light) {
      // A verifier caches checked signatures, which clients in separate processes could not share.
      options.verifier = TUVALO_TRY(client::ChainVerifier::create(devnet.genesis));
      options.preferred_validator = entry->second;
      options.promise_path = client::PromisePath::direct;
    }
    TUVALO_TRY(sender.add_client(std::move(options), members));
    ++client_counts_[planned.is_light];
  }
  return senders_.front()->add_client(
      {.verifier = context_.verifier, .timeouts = {.idle_probe_delay = block_poll_interval}}, {});
}

const Trader& ClientPool::get_trader(uint32_t index, protocol::ClientOrderId id) const {
  const std::deque<Trader>& copies = traders_.at(index / options_.shard_count);
  return copies[id / ids_per_client_turn % copies.size()];
}

PoolProgress ClientPool::get_progress() const {
  PoolProgress total;
  for (const auto& sender : senders_) {
    const TrackerProgress& progress = sender->get_progress();
    // Read in this order, an order that moves on meanwhile is counted twice rather than missed.
    total.unsent_count += sender->get_unsent_count();
    const uint64_t finalized_count = progress.finalized_count;
    const uint64_t resolved_count = finalized_count + progress.failed_count;
    const uint64_t sent_count = progress.sent_count;
    total.sent_count += sent_count;
    total.finalized_count += finalized_count;
    total.unresolved_count += sent_count - resolved_count;
    total.login_count += progress.login_count;
    total.deposit_count += progress.deposit_count;
    if (sender->get_unsent_count() > 0) total.max_lag = std::max(total.max_lag, sender->get_lag());
  }
  return total;
}

Statistics ClientPool::finish() {
  Statistics total;
  for (const auto& sender : senders_) total.merge(sender->finish());
  for (const bool is_light : {false, true}) total.groups[is_light].client_count = client_counts_[is_light];
  return total;
}

}  // namespace tuvalo::load
