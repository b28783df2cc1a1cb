// Dissemination of batches, as a state machine with no I/O or clock. After any number of events, call take_commands().
#pragma once

#include "lanes/lane_writer.hpp"
#include "lanes/tip_selector.hpp"

namespace tuvalo::lanes {

class Lanes {
 public:
  Lanes(const LaneOptions& options, ValidatorIndex own_index, const crypto::SigningKey& key,
        protocol::CommitteePtr committee, const protocol::Block& finalized_block, CheckerLookup get_checkers);

  void submit_batch(Instant now, BatchToken token, protocol::BatchBody body, const protocol::BodyDigest& digest,
                    bool is_relayed = false);
  void on_message(Instant now, ValidatorIndex sender, Message message);
  void on_batches_loaded(Instant now, std::optional<ValidatorIndex> peer, BatchReply reply);
  void on_tick(Instant now);
  catch_up::LinkMonitor& edit_links() { return fetcher_.edit_links(); }

  void set_committee(protocol::CommitteePtr committee, ValidatorIndex own_index, const crypto::SigningKey& key);
  void set_leader_view(LeaderView view) { context_.view = std::move(view); }
  // Whether flow control limits this lane because of the network.
  void set_paced(bool is_paced) { relay_planner_.set_paced(is_paced); }
  // Returns the newly final batches that are in the pool.
  std::vector<BatchPtr> on_block_finalized(const protocol::Block& block);
  // Returns the digests of the batches that are no longer kept.
  std::vector<protocol::Hash> on_block_executed(protocol::Height height);

  LaneTips build_tips(Instant now, const LaneTips& parent_tips, const AvailabilityTest& is_available,
                      const BatchTest& is_proposable, const BatchTest& is_timely);
  // The unfinalized batches that the next build_tips() is likely to consider.
  std::vector<BatchPtr> find_candidate_batches() const {
    return find_batches(context_.finalized_tips, selector_.get_newest_tips());
  }
  // The batches after `from` and up to `to`, as far as the pool links them to `to`.
  std::vector<BatchPtr> find_batches(const LaneTips& from, const LaneTips& to) const;
  // Without verdicts. Returns nothing while a batch of `block` is missing.
  std::optional<protocol::FullBlock> find_full_block(const LaneTips& parent_tips,
                                                     const protocol::BlockPtr& block) const;
  const LaneTips& get_finalized_tips() const { return context_.finalized_tips; }
  // While it is true no batch is deferred, so each reaches the voters with the proposal and not a hop after it.
  void set_proposal_due(bool is_due);
  double get_total_bytes_per_second() const { return context_.total_bytes_per_second; }
  // Whether the upcoming leaders get the witnesses of every batch.
  void set_leader_push(bool is_enabled) { context_.pushes_to_leaders = is_enabled; }
  bool pushes_to_guards() const { return context_.pushes_to_guards; }
  // Leads to an AcceptPayload command once the block's batches are here, unless its tips are invalid.
  void check_payload(Instant now, protocol::BlockPtr block, protocol::BlockPtr parent);
  // Whether every batch of the block is here and passes `is_available`. It fetches nothing.
  bool holds_batches(const LaneTips& parent_tips, const protocol::Block& block,
                     const AvailabilityTest& is_available) const;
  // Returns a finalized block's batches in no particular order, or fetches the missing ones (see RetryCollection).
  std::optional<std::vector<BatchPtr>> collect_batches(Instant now, const LaneTips& parent_tips,
                                                       const protocol::Block& block);

  std::vector<Command> take_commands(Instant now);

  LaneRoom get_room() const { return writer_.get_room(); }
  // The token of an outstanding batch of this validator's lane.
  std::optional<BatchToken> find_token(const LaneTip& tip) const { return writer_.find_token(tip); }
  size_t get_pool_byte_count() const { return context_.pool.get_byte_count(); }
  uint64_t get_fetch_count() const { return fetcher_.get_request_count(); }
  double get_relayed_share() const { return relay_planner_.get_relayed_share(); }

 private:
  struct PayloadCheck {
    protocol::BlockPtr block;
    protocol::BlockPtr parent;
  };

  bool is_replayed(const protocol::BatchHeader& header) const;
  void on_batch(ValidatorIndex sender, const BatchMessage& message);
  // The union of the chains of all lanes that the block advances.
  Chain require_batches(const LaneTips& parent_tips, const protocol::Block& block);
  // Returns false while batches are missing.
  bool try_finish(const PayloadCheck& check);

  Context context_;
  Fetcher fetcher_{context_};
  RelayPlanner relay_planner_{context_};
  LaneWriter writer_{context_, relay_planner_};
  TipSelector selector_{context_, fetcher_};
  protocol::Height finalized_height_;
  std::deque<PayloadCheck> payload_checks_;
};

}  // namespace tuvalo::lanes
