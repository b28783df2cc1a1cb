// Puts each stream's bundles in ascending sequence, whichever lanes and blocks carry them. It only delays or refuses:
// no action executes before its own first copy arrives. docs/execution.md has the rules.
#pragma once

#include <absl/container/btree_map.h>

#include <set>
#include <vector>

#include "block_io/stream_gap.hpp"
#include "execution/bundle_execution.hpp"

namespace tuvalo::execution {

// Over all accounts, at the end of a block. It bounds the state, and the work that a block inherits from earlier ones.
// Under overload nearly every action follows a refused one, so it holds several full blocks.
inline constexpr size_t max_waiting_action_count = 131'072;

// The account key may open twice as many streams, so trade keys cannot keep it from revoking them.
size_t compute_max_stream_count(bool is_account_key, bool is_funded);
// Past max_waiting_action_count, the accounts with the most waiting actions per unit of weight forget their bundles of
// executed cancels. They skip no gap, because a skipped action may be promised. The other waiting actions are those of
// the last max_stream_wait_blocks blocks.
size_t compute_waiting_weight(bool is_funded, protocol::Money balance);

class StreamTable {
 public:
  void begin_block(protocol::Height height) { height_ = height; }
  // Executes, refuses or keeps `bundle`, which must be in a stream, and executes the bundles that it releases.
  void add_bundle(const BundleRef& bundle, ActionExecutor& executor);
  // Executes the actions whose wait ends with this block.
  void end_block(ActionExecutor& executor);
  // The gaps that add_bundle() has met since the last call.
  std::vector<StreamGap> take_new_gaps() { return std::exchange(new_gaps_, {}); }
  // Appends one per stream of the account, which covers all its gaps.
  void list_gaps(exchange::AccountIndex index, const protocol::AccountId& account, std::vector<StreamGap>& gaps) const;

  // Call the first some time before the second, which follows the pointer that the first loads.
  void prefetch_account(exchange::AccountIndex account) const {
    if (account < accounts_.size()) __builtin_prefetch(&accounts_[account]);
  }
  void prefetch_streams(exchange::AccountIndex account) const;

  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);
  size_t get_waiting_count() const { return waiting_count_; }
  size_t get_account_count() const { return accounts_.size(); }

 private:
  struct WaitingAction {
    protocol::OrderId id{};
    protocol::AccountAction body;
    // Present for a named cancel, which has executed and only occupies its sequence: whether it took effect.
    std::optional<bool> cancel_result;
    TUVALO_FIELDS(id, body, cancel_result)
  };

  struct WaitingBundle {
    protocol::Expiry expiry;
    protocol::Height deadline;
    bool is_atomic = false;
    std::vector<WaitingAction> actions;  // not empty

    bool has_only_cancels() const;
    void encode_to(Encoder& encoder) const { encoder.write(expiry, deadline, is_atomic, actions); }
    void decode_from(Decoder& decoder);
  };

  struct Stream {
    uint64_t id = 0;
    protocol::PublicKey signer{};
    uint64_t passed_sequence = 0;   // No action up to it will execute, apart from named cancels.
    bool has_taken_effect = false;  // The action at `passed_sequence`.
    protocol::Height last_height;
    // By first sequence, all above `passed_sequence` + 1. The values are pointers, so that a search reads few cache
    // lines.
    absl::btree_map<uint64_t, std::shared_ptr<const WaitingBundle>> waiting;
    TUVALO_FIELDS(id, signer, passed_sequence, has_taken_effect, last_height, waiting)

    // Whether the stream has passed one of the sequences from `first` to `last`, or holds it.
    bool has_used_sequence(uint64_t first, uint64_t last) const;
  };

  struct AccountStreams {
    // Ascending by id and signer. Expired ones are not part of the state, and are erased lazily.
    std::vector<Stream> streams;
    size_t waiting_count = 0;
  };

  bool has_expired(const Stream& stream) const;
  void erase_expired_streams(AccountStreams& account) const;
  // Null if the account is at its limit.
  Stream* find_or_open_stream(const BundleRef& bundle, ActionExecutor& executor);
  void execute_next(Stream& stream, const BundleRef& bundle, ActionExecutor& executor);
  void add_early_bundle(Stream& stream, const BundleRef& bundle, ActionExecutor& executor);
  // Skips the gaps up to `sequence`, and executes the waiting actions that then follow no gap.
  void advance_stream(exchange::AccountIndex account, Stream& stream, uint64_t sequence, ActionExecutor& executor);
  void release_due_actions(exchange::AccountIndex account, protocol::Height max_deadline, ActionExecutor& executor);
  void erase_waiting_bundles(exchange::AccountIndex account, Stream& stream, const auto& predicate);
  void forget_cancels(exchange::AccountIndex account);
  void release_excess_actions(ActionExecutor& executor);
  void subtract_waiting_count(exchange::AccountIndex account, size_t count);

  protocol::Height height_;
  std::vector<AccountStreams> accounts_;  // Up to the highest index that has had a stream.

  // Of the current block, and not part of the state.
  std::vector<StreamGap> new_gaps_;

  // Derived from `accounts_`.
  std::set<exchange::AccountIndex> waiting_accounts_;
  size_t waiting_count_ = 0;
};

}  // namespace tuvalo::execution
