// Runs the actions of one bundle in order: `requires_predecessor`, and the rule of an atomic bundle. A named cancel is
// subject to neither. docs/execution.md has the rules.
#pragma once

#include "exchange/exchange.hpp"
#include "protocol/account_update.hpp"

namespace tuvalo::execution {

struct ActionRef {
  const protocol::OrderId* id = nullptr;
  const protocol::AccountAction* body = nullptr;
  // For a cancel that executed at the start of the block and has no outcome yet: the size that it removed. Otherwise 0.
  protocol::Size removed_size{};
  // For a cancel that got its outcome when its bundle began to wait: whether it took effect.
  std::optional<bool> cancel_result{};
};

// A bundle whose signer was authorized for `account` on arrival.
struct BundleRef {
  exchange::AccountIndex account;
  const protocol::PublicKey& signer;
  const protocol::Expiry& expiry;
  std::span<const ActionRef> actions;  // not empty
  bool is_atomic = false;
  bool has_waited = false;

  const protocol::StreamPosition& get_first_position() const { return actions.front().body->stream; }
  uint64_t get_last_sequence() const { return actions.back().body->stream.sequence; }
};

// Each action reaches exactly one of the first three functions.
class ActionExecutor {
 public:
  virtual ~ActionExecutor() = default;
  // Returns whether the action took effect.
  virtual bool execute_action(const BundleRef& bundle, const ActionRef& action) = 0;
  // `orders` are passive placements. Returns whether they took effect.
  virtual bool place_all_or_none(const BundleRef& bundle, std::span<const ActionRef> orders) = 0;
  virtual void refuse_action(const BundleRef& bundle, const ActionRef& action, protocol::ActionRefusal refusal) = 0;
  virtual size_t get_max_stream_count(const BundleRef& bundle) = 0;
  virtual size_t get_waiting_weight(exchange::AccountIndex account) = 0;
};

// `has_predecessor` says whether the action before the bundle took effect. Returns whether its last one did.
bool execute_bundle(const BundleRef& bundle, bool has_predecessor, ActionExecutor& executor);
// Its named cancels execute all the same.
void refuse_bundle(const BundleRef& bundle, protocol::ActionRefusal refusal, ActionExecutor& executor);

}  // namespace tuvalo::execution
