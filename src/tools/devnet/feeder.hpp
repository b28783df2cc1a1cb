// Stands in for every firm's price feed and deposit watcher, through each validator's operator interface. One thread
// per validator sends and retries, so no call blocks and a dead validator delays no other.
#pragma once

#include "devnet/devnet.hpp"
#include "protocol/public_result.hpp"
#include "util/time.hpp"

namespace tuvalo::devnet {

// Thread-safe.
class Feeder {
 public:
  // Starts from the prices that were last set in this directory. `devnet` must outlive it.
  [[nodiscard]] static Result<std::unique_ptr<Feeder>> create(const Devnet& devnet);
  virtual ~Feeder() = default;

  // A price holds until the next one, also after the feeder is destroyed or a validator restarts.
  virtual void set_prices(std::span<const protocol::OraclePrice> prices) = 0;
  // Each call is another deposit.
  virtual void add_deposit(const crypto::AccountId& account, protocol::Money amount) = 0;
  // Deposits the header's initial balance, which a trader is credited only once however often this is called.
  virtual void add_initial_deposit(uint32_t trader_index, const crypto::AccountId& account) = 0;

  // Blocks until a quorum of stake has taken the prices and has seen every deposit so far credited.
  [[nodiscard]] virtual Result<> wait_until_applied(Duration timeout) = 0;
};

// Gives one validator the prices that were last set in this directory.
[[nodiscard]] Result<> restore_prices(const Devnet& devnet, const Node& validator);

}  // namespace tuvalo::devnet
