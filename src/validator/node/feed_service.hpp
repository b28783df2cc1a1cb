// Turns the operator's oracle prices and deposits, and the supported protocol version, into records in the lane.
#pragma once

#include <atomic>

#include "execution/deposit_attester.hpp"
#include "execution/oracle_reporter.hpp"
#include "node/deposit_file.hpp"
#include "node/validator.hpp"
#include "node/validator_context.hpp"

namespace tuvalo::node {

class FeedService {
 public:
  FeedService(ValidatorContext& context, const crypto::SigningKey& key,
              std::function<void(Bytes record)> submit_record);

  // Call it before the core loop runs any task.
  [[nodiscard]] Result<> load_deposits();
  bool is_deposit_queue_lost() const { return is_deposit_queue_lost_; }

  // A held price is reported until it is set again. Any other goes stale unless the feed repeats it.
  [[nodiscard]] Result<> set_prices(const std::vector<protocol::OraclePrice>& prices, bool is_held);
  // Calls `on_done` on another thread, once the queue is durable.
  void apply_deposit_request(execution::DepositRequest request, Validator::DepositHandler on_done);

  // Prices given before a change of key must be fed again.
  void set_key(const crypto::SigningKey& key);
  void set_epoch_keys(const execution::KeyRing& keys) { epoch_keys_ = keys; }
  // Call both only while the validator is live.
  void on_tick(Instant now, uint64_t chain_time_ms);
  void on_block_certified();
  void export_metrics() const;

 private:
  void poll_lost_queue();

  ValidatorContext& context_;
  std::function<void(Bytes record)> submit_record_;
  std::optional<crypto::SigningKey> key_;
  execution::KeyRing epoch_keys_;
  std::optional<execution::OracleReporter> reporter_;
  execution::DepositAttester attester_;  // used on the replica runner
  DepositFile deposit_file_;             // written on `disk_`
  TaskRunner& disk_;
  std::atomic<bool> is_deposit_queue_lost_ = false;
  std::map<protocol::MarketId, protocol::OraclePrice> held_prices_;
  Instant next_repeat_time_;
};

}  // namespace tuvalo::node
