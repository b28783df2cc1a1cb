// The traders of one shard, spread over connections, validators and threads.
#pragma once

#include "devnet/devnet.hpp"
#include "load/client_plan.hpp"
#include "load/sender.hpp"

namespace tuvalo::load {

struct PoolProgress {
  uint64_t login_count = 0;
  uint64_t deposit_count = 0;
  uint64_t sent_count = 0;
  uint64_t finalized_count = 0;
  uint64_t unresolved_count = 0;
  uint64_t unsent_count = 0;
  Duration max_lag{};
};

// Call it from one thread. Destroy it after the runtime has stopped.
class ClientPool {
 public:
  ClientPool(net::Runtime& runtime, const SenderContext& context, const Options& options, size_t thread_count);

  // Derives the keys of the shard's traders, and starts connecting and logging in. `trader_count` is of all shards.
  [[nodiscard]] Result<> connect(const devnet::Devnet& devnet, size_t trader_count,
                                 std::span<const PlannedClient> plan);

  size_t get_trader_count() const { return traders_.size(); }
  // `index` must belong to the shard. Of a trader's several clients, it selects the one that handles the order `id`.
  const Trader& get_trader(uint32_t index, protocol::ClientOrderId id = 0) const;
  const std::vector<std::unique_ptr<Sender>>& get_senders() const { return senders_; }

  PoolProgress get_progress() const;
  // Requires that the runtime has stopped.
  Statistics finish();

 private:
  SenderContext context_;
  const Options& options_;
  std::vector<std::deque<Trader>> traders_;  // With one element for each client of the trader.
  std::vector<std::unique_ptr<Sender>> senders_;
  std::array<uint64_t, 2> client_counts_{};  // Direct, then light.
};

}  // namespace tuvalo::load
