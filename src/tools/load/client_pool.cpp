#include "load/client_pool.hpp"

namespace tuvalo::load {
namespace {

// Clients hear of a block only if it touches their accounts, so one more asks this often, to time every block.
constexpr Duration block_poll_interval = 10ms;

}  // namespace

ClientPool::ClientPool(net::Runtime& runtime, const SenderContext& context, const Options& options, size_t thread_count)
    : context_(context), options_(options) {
  for (size_t index = 0; index < thread_count; ++index) {
    net::Loop& loop = runtime.create_loop(fmt::format("load-{}", index), net::Priority::latency_critical);
    senders_.push_back(std::make_unique<Sender>(loop, context));
  }
}

Result<> ClientPool::connect(const devnet::Devnet& devnet, uint32_t trader_count) {
  traders_.resize((uint64_t{trader_count} + options_.shard_count - 1 - options_.shard_index) / options_.shard_count);
  context_.signing_pool.run_parallel(traders_.size(), 64, [&](size_t begin, size_t end) {
    for (size_t position = begin; position < end; ++position) {
      const auto index = static_cast<uint32_t>(position * options_.shard_count + options_.shard_index);
      const crypto::TraderKeys keys = devnet.derive_trader_keys(index);
      traders_[position] = Trader{index, keys.account_key, keys.get_account_id()};
    }
  });

  const size_t validator_count = devnet.genesis.validators.size();
  const size_t requested_count =
      options_.connection_count > 0 ? options_.connection_count : std::max(validator_count, senders_.size());
  connection_count_ = std::min(requested_count, traders_.size());
  // The busiest traders have the lowest indexes. Consecutive ones get different validators and threads, and each shard
  // starts at another validator.
  const size_t first_validator = options_.shard_index * validator_count / options_.shard_count;
  for (size_t connection = 0; connection < connection_count_; ++connection) {
    const size_t sender_index = connection % senders_.size();
    Sender& sender = *senders_[sender_index];
    std::vector<const Trader*> members;
    for (size_t position = connection; position < traders_.size(); position += connection_count_) {
      traders_[position]->sender_index = sender_index;
      traders_[position]->client_index = sender.get_client_count();
      members.push_back(&*traders_[position]);
    }
    TUVALO_TRY(sender.add_client((first_validator + connection) % validator_count, {}, members));
  }
  return senders_.front()->add_client(first_validator, {.idle_probe_delay = block_poll_interval}, {});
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
    total.unsigned_count += sender->get_unsigned_count();
    if (sender->get_unsent_count() > 0) total.max_lag = std::max(total.max_lag, sender->get_lag());
  }
  return total;
}

Statistics ClientPool::finish() {
  Statistics total;
  for (const auto& sender : senders_) total.merge(sender->finish());
  return total;
}

}  // namespace tuvalo::load
