// The record of what honest validators finalized and executed, against which everything else is checked.
#pragma once

#include <map>
#include <set>

#include "node/validator.hpp"
#include "sim/scheduler.hpp"

namespace tuvalo::sim {

class Checker {
 public:
  struct Execution {
    protocol::Height height;
    protocol::OrderOutcome outcome;
  };

  Checker(Scheduler& scheduler, const protocol::Genesis& genesis);

  // Keeps the first violation.
  template <class... Args>
  void fail(fmt::format_string<Args...> format, Args&&... args) {
    report(fmt::format(format, std::forward<Args>(args)...));
  }
  const std::string& get_violation() const { return violation_; }

  // A validator that gets an old disk may break its promises until it votes past everything that it may have signed.
  void on_old_disk(protocol::ValidatorIndex validator) {
    rollbacks_.emplace(validator, Rollback{get_finalized_height()});
  }
  // A faulty validator is always excused, and need not catch up either.
  void mark_faulty(protocol::ValidatorIndex validator) { faulty_.insert(validator); }
  // Whether it may have broken a rule at `height`, or up to `earlier_block_count` blocks before.
  bool is_excused(protocol::ValidatorIndex validator, protocol::Height height, uint64_t earlier_block_count = 0) const;
  bool is_faulty(protocol::ValidatorIndex validator) const { return faulty_.contains(validator); }

  // P1: one block per height.
  void on_finalized(size_t host, const protocol::BlockPtr& block);
  // P2: one result per height. Each order executes at most once, and only faulty validators are slashed.
  void on_executed(size_t host, const execution::BlockResultPtr& result);
  // P3: the action executes before the later ones of its stream or not at all. A faulty trader may go back in a stream
  // that the chain has forgotten.
  void on_signed(const protocol::OrderId& order_id, const crypto::SignedBundle& bundle, const protocol::Action& action,
                 bool is_trader_faulty);
  // P3: the action has not executed and never does.
  void on_dropped(const protocol::OrderId& order_id);
  // P4: a read names a final height and does not understate its age. An estimated age rests on wall clocks, which have
  // differed by up to `clock_error`.
  void check_status(size_t host, const node::ValidatorStatus& status, Duration clock_error);

  protocol::Height get_finalized_height() const;
  protocol::Height get_executed_height() const;
  protocol::LaneTips get_finalized_tips() const;
  protocol::BlockPtr find_block(protocol::Epoch epoch, protocol::Round round) const;
  execution::BlockResultPtr find_result(protocol::Height height) const;
  const Execution* find_execution(const protocol::OrderId& order_id) const;
  // Of the epoch that follows the newest finalized block.
  const protocol::EpochInfo& get_epoch_info() const { return epoch_info_; }
  size_t get_slashed_count() const { return slashed_.size(); }
  bool is_slashed(protocol::ValidatorIndex validator) const { return slashed_.contains(validator); }
  size_t get_transfer_count() const { return transfer_count_; }
  size_t get_fill_count() const { return fill_count_; }

 private:
  struct FinalBlock {
    protocol::BlockPtr block;
    Instant finalized_at;
  };

  struct Rollback {
    protocol::Height first_height;
    std::optional<protocol::Height> last_height{};
  };

  using StreamKey = std::tuple<protocol::AccountId, protocol::PublicKey, uint64_t>;
  struct OrderedAction {
    StreamKey stream;
    uint64_t sequence = 0;
    bool is_trader_faulty = false;
    crypto::Salt bundle_salt{};
    bool is_atomic = false;
  };
  struct StreamHead {
    uint64_t sequence = 0;
    protocol::Height height;
  };

  // P2: the cancel of a resting order precedes every action of its block.
  void check_cancel_priority(const protocol::AccountUpdate& update, const protocol::OrderOutcome& outcome);
  // P2: a bundle's actions other than cancels execute together, and if it is atomic all or none take effect.
  void check_bundle(const Execution& execution);
  void check_stream_order(const Execution& execution);
  void check_drop(const Execution& execution);
  void report(const std::string& violation);
  void check_money(const execution::BlockResult& result);
  void record_effects(const execution::BlockResult& result);

  Scheduler& scheduler_;
  std::string violation_;
  std::set<protocol::ValidatorIndex> faulty_;
  std::multimap<protocol::ValidatorIndex, Rollback> rollbacks_;
  protocol::EpochInfo epoch_info_;
  std::map<protocol::Height, FinalBlock> blocks_;
  std::map<std::pair<protocol::Epoch, protocol::Round>, protocol::BlockPtr> blocks_by_round_;
  std::map<protocol::Height, execution::BlockResultPtr> results_;
  std::map<protocol::OrderId, Execution> executions_;
  std::map<protocol::OrderId, OrderedAction> ordered_actions_;
  std::map<protocol::OrderId, protocol::CancelOrder> cancels_;
  std::map<crypto::Salt, std::pair<Execution, uint64_t>>
      bundle_heads_;  // The first action to execute, and its sequence.
  std::map<StreamKey, StreamHead> stream_heads_;
  std::set<protocol::OrderId> dropped_ids_;
  std::set<protocol::ValidatorIndex> slashed_;
  size_t transfer_count_ = 0;
  size_t fill_count_ = 0;
};

}  // namespace tuvalo::sim
