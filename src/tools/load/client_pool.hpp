// The traders of one shard, spread over connections, validators and threads.
#pragma once

#include "devnet/devnet.hpp"
#include "load/options.hpp"
#include "load/sender.hpp"

namespace tuvalo::load {

struct PoolProgress {
  uint64_t login_count = 0;
  uint64_t deposit_count = 0;
  uint64_t sent_count = 0;
  uint64_t finalized_count = 0;
  uint64_t unresolved_count = 0;
  uint64_t unsigned_count = 0;
  uint64_t unsent_count = 0;
  Duration max_lag{};
};

// Call it from one thread. Destroy it after the runtime has stopped.
class ClientPool {
 public:
  ClientPool(net::Runtime& runtime, const SenderContext& context, const Options& options, size_t thread_count);

  // Derives the keys of the shard's traders below `trader_count`, and starts connecting and logging in.
  [[nodiscard]] Result<> connect(const devnet::Devnet& devnet, uint32_t trader_count);

  size_t get_trader_count() const { return traders_.size(); }
  size_t get_connection_count() const { return connection_count_; }
  // `index` must belong to the shard.
  const Trader& get_trader(uint32_t index) const { return *traders_.at(index / options_.shard_count); }
  const std::vector<std::unique_ptr<Sender>>& get_senders() const { return senders_; }

  PoolProgress get_progress() const;
  // Requires that the runtime has stopped.
  Statistics finish();

 private:
  SenderContext context_;
  const Options& options_;
  std::vector<std::optional<Trader>> traders_;
  std::vector<std::unique_ptr<Sender>> senders_;
  size_t connection_count_ = 0;
};

}  // namespace tuvalo::load
