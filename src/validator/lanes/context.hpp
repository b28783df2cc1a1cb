// The state that the parts of Lanes share.
#pragma once

#include <functional>

#include "lanes/batch_pool.hpp"
#include "lanes/messages.hpp"
#include "util/time.hpp"

namespace tuvalo::lanes {

struct LaneOptions {
  // Without congestion, a missing batch is fetched after a quarter of this, and counts as withheld after all of it. It
  // must exceed the transport's deferral.
  Duration fetch_delay = 40ms;
  // Part of a lane is relayed while sending it to every peer would take more than this and more than the mean lane.
  uint64_t max_direct_bytes_per_second = 20'000'000;
  // Up to this rate of all lanes, a batch's witnesses go to its guards too, and not only to its checkers. That takes a
  // third more bytes, and spares each vote the wait for the slowest checker (journal/decisions/direct-promises.md).
  uint64_t max_guard_push_orders_per_second = 500'000;
  // Bounds the batches that a validator keeps while its execution is behind.
  size_t max_pool_bytes = size_t{2} << 30;

  // Orders per second, with their witnesses.
  double get_direct_order_rate() const {
    return static_cast<double>(max_direct_bytes_per_second) /
           (sizeof(crypto::SealedEntry) + sizeof(crypto::SealedWitness));
  }
};

// What consensus currently expects.
struct LeaderView {
  std::vector<ValidatorIndex> upcoming_leaders;  // the next two that are live and yet to propose
  std::vector<ValidatorIndex> suspected;         // ascending
  std::vector<ValidatorIndex> silent;            // ascending
  std::vector<ValidatorIndex> slow;              // ascending
  bool operator==(const LeaderView&) const = default;
};

// Returns the checkers of the batch with this digest. The result is valid until the next event.
using CheckerLookup =
    std::function<std::span<const ValidatorIndex>(const protocol::Hash& digest, bool includes_guards)>;

struct Context {
  LaneOptions options;
  CheckerLookup get_checkers;
  ValidatorIndex own_index = 0;
  crypto::SigningKey key;
  protocol::CommitteePtr committee;
  BatchPool pool;
  LaneTips finalized_tips;
  LeaderView view;
  Instant now;
  // From sending a batch of this lane until a leader acknowledges it, smoothed.
  Duration batch_round_trip{};
  bool pushes_to_guards = options.max_guard_push_orders_per_second > 0;
  bool pushes_to_leaders = false;
  double total_bytes_per_second = 0;  // of all lanes' batches
  bool is_proposal_due = false;
  bool has_deferred_batch = false;
  std::vector<Command> commands;

  bool is_upcoming_leader(ValidatorIndex index) const { return std::ranges::count(view.upcoming_leaders, index) > 0; }
  bool is_suspected(ValidatorIndex index) const { return std::ranges::binary_search(view.suspected, index); }
  bool is_silent(ValidatorIndex index) const { return std::ranges::binary_search(view.silent, index); }

  bool is_slow(ValidatorIndex index) const { return std::ranges::binary_search(view.slow, index); }

  void send(ValidatorIndex recipient, Message message) {
    commands.emplace_back(SendMessage{{recipient}, std::move(message)});
  }

  // The members of the committee apart from this validator and `excluded`.
  std::vector<ValidatorIndex> list_peers(ValidatorIndex excluded) const {
    std::vector<ValidatorIndex> peers;
    peers.reserve(committee->get_validators().size());
    for (const auto& validator : committee->get_validators()) {
      if (validator.index != own_index && validator.index != excluded) peers.push_back(validator.index);
    }
    return peers;
  }

  bool store_batch(const BatchPtr& batch, Origin origin) {
    if (!pool.insert(batch, origin)) return false;
    commands.emplace_back(StoreBatch{batch});
    return true;
  }

  bool gets_witnesses(const protocol::Hash& digest, ValidatorIndex index) const {
    return std::ranges::count(get_checkers(digest, pushes_to_guards), index) > 0;
  }

  // Sends a copy to each recipient, with `witnesses` for those that get them. Their copies leave first, so a leader
  // that has the batch can expect the voters to have its witnesses.
  //
  // An upcoming leader defers the copies, which spreads them out, because its promises would wait behind a burst. The
  // other leader gets its copy at once, and so needs the witnesses itself.
  void push_batch(std::vector<ValidatorIndex> recipients, const BatchPtr& batch,
                  const std::optional<protocol::WitnessesPtr>& witnesses) {
    const bool is_deferred = is_upcoming_leader(own_index) && !is_proposal_due;
    has_deferred_batch |= is_deferred;
    const auto holders = std::ranges::partition(recipients, [&](ValidatorIndex peer) {
      return !gets_witnesses(batch->header.hash, peer) &&
             !((is_deferred || pushes_to_leaders) && is_upcoming_leader(peer));
    });
    commands.emplace_back(
        SendMessage{{holders.begin(), holders.end()}, BatchMessage{batch, {}, witnesses}, is_deferred});
    recipients.erase(holders.begin(), holders.end());
    commands.emplace_back(SendMessage{std::move(recipients), BatchMessage{batch}, is_deferred});
  }

  void flush_batches() {
    if (std::exchange(has_deferred_batch, false)) commands.emplace_back(FlushMessages{});
  }
};

}  // namespace tuvalo::lanes
