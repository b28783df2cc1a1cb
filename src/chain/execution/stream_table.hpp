// Puts each stream's actions in ascending sequence, whichever lanes and blocks carry them. It only delays or refuses:
// no action executes before its own first copy arrives. docs/execution.md has the rules.
#pragma once

#include <absl/container/btree_map.h>

#include <set>
#include <vector>

#include "block_io/stream_gap.hpp"
#include "exchange/exchange.hpp"
#include "protocol/account_update.hpp"

namespace tuvalo::execution {

// Over all accounts, at the end of a block. It bounds the state, and the work that a block inherits from earlier ones.
// Under overload nearly every action follows a refused one, so it holds several full blocks.
inline constexpr size_t max_waiting_action_count = 131'072;

// The account key may open twice as many streams, so trade keys cannot keep it from revoking them.
size_t compute_max_stream_count(bool is_account_key, bool is_funded);
// Past max_waiting_action_count, the accounts with the most waiting actions per unit of weight forget their executed
// cancels. They skip no gap, because a skipped action may be promised. The other waiting actions are those of the last
// max_stream_wait_blocks blocks.
size_t compute_waiting_weight(bool is_funded, protocol::Money balance);

// An action whose signer was authorized for `account` on arrival.
struct ActionRef {
  exchange::AccountIndex account;
  const protocol::OrderId& id;
  const protocol::PublicKey& signer;
  const protocol::Expiry& expiry;
  const protocol::AccountAction& body;
};

// Each action that enters the table reaches exactly one of execute_action() and refuse_action().
class ActionExecutor {
 public:
  virtual ~ActionExecutor() = default;
  // Returns whether the action took effect.
  virtual bool execute_action(const ActionRef& action, bool has_waited) = 0;
  virtual void refuse_action(const ActionRef& action, protocol::ActionRefusal refusal) = 0;
  virtual size_t get_max_stream_count(const ActionRef& action) = 0;
  virtual size_t get_waiting_weight(exchange::AccountIndex account) = 0;
};

class StreamTable {
 public:
  void begin_block(protocol::Height height) { height_ = height; }
  // Executes, refuses or keeps `action`, which must have a stream position, and executes the actions that it releases.
  void add_action(const ActionRef& action, ActionExecutor& executor);
  // Executes the actions whose wait ends with this block.
  void end_block(ActionExecutor& executor);
  // The gaps that add_action() has met since the last call.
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
    protocol::Expiry expiry;
    protocol::AccountAction body;
    protocol::Height deadline;
    // Present for a named cancel, which has executed and only occupies its sequence: whether it took effect.
    std::optional<bool> cancel_result;
    TUVALO_FIELDS(id, expiry, body, deadline, cancel_result)
  };

  struct Stream {
    uint64_t id = 0;
    protocol::PublicKey signer{};
    uint64_t passed_sequence = 0;   // No action up to it will execute, apart from named cancels.
    bool has_taken_effect = false;  // The action at `passed_sequence`.
    protocol::Height last_height;
    // By sequence, all above `passed_sequence` + 1. The values are pointers, so that a search reads few cache lines.
    absl::btree_map<uint64_t, std::shared_ptr<const WaitingAction>> waiting;
    TUVALO_FIELDS(id, signer, passed_sequence, has_taken_effect, last_height, waiting)
  };

  struct AccountStreams {
    // Ascending by id and signer. Expired ones are not part of the state, and are erased lazily.
    std::vector<Stream> streams;
    size_t waiting_count = 0;
  };

  bool has_expired(const Stream& stream) const;
  void erase_expired_streams(AccountStreams& account) const;
  // Null if the account is at its limit.
  Stream* find_or_open_stream(const ActionRef& action, ActionExecutor& executor);
  void execute_next(Stream& stream, const ActionRef& action, bool has_waited, ActionExecutor& executor);
  void add_early_action(Stream& stream, const ActionRef& action, ActionExecutor& executor);
  // Skips the gaps up to `sequence`, and executes the waiting actions that then follow no gap.
  void advance_stream(exchange::AccountIndex account, Stream& stream, uint64_t sequence, ActionExecutor& executor);
  void release_due_actions(exchange::AccountIndex account, protocol::Height max_deadline, ActionExecutor& executor);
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
