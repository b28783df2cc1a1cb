// The configuration of a client, an account and one order.
#pragma once

#include "client/chain_verifier.hpp"
#include "client/events.hpp"
#include "net/address.hpp"
#include "protocol/limits.hpp"
#include "util/task_runner.hpp"
#include "util/time.hpp"

namespace tuvalo::client {

// The last five double from the second failover that they cause, up to 32 times their value, and shrink while replies
// come, so an overloaded client does not move for ever. Two measured round trips are added to the last four.
struct Timeouts {
  // The client asks for a status after this much silence while an order awaits its pre-confirmation, and after this
  // long without news of a block while one awaits its outcome, and otherwise. The last must stay below 1.5 s.
  Duration unconfirmed_probe_delay = 15ms;
  Duration unresolved_probe_delay = 150ms;
  Duration idle_probe_delay = 1s;
  // While orders are unresolved and its validator shows no new block for this long, the client asks other validators.
  // If one is ahead, it counts expiries from the estimated height of the chain, and moves after `stall`.
  Duration lag = 200ms;
  // The age of the newest block at which the chain counts as stalled.
  Duration stall = 500ms;
  // The client moves when a status request has no reply, an order has neither pre-confirmation nor refusal, or a new
  // connection has not delivered a status.
  Duration probe = 45ms;
  Duration confirmation = 200ms;
  Duration connect = 500ms;
};

// How a client gets its pre-confirmations. A `direct` one connects to every validator and asks the next leaders itself,
// in one round trip. A `light` one has its own validator ask for it, in two. An `automatic` one is
// direct while it sends 20 orders a second or more.
TUVALO_NAMED_ENUM(PromisePath, automatic, direct, light)

struct ClientOptions {
  // Required. Holds the chain id, which is all that the client trusts.
  std::shared_ptr<ChainVerifier> verifier;
  // Client addresses of any validators. Needed unless `verifier` holds the genesis.
  std::vector<net::Address> seeds;
  // Tried first. By default the choice is random, which spreads clients over the validators.
  std::optional<protocol::ValidatorIndex> preferred_validator;
  Timeouts timeouts;
  // Counted from the oldest unresolved order.
  size_t max_pending_order_count = 500'000;
  // The most actions that Client::enqueue() puts in one bundle, from 1 to 128. With 1 each order has its own signature.
  size_t max_bundle_size = crypto::max_bundle_slot_count;
  // If set, bundles and logins are signed there instead of on the loop. It must outlive the client.
  WorkerPool* signing_pool = nullptr;
  PromisePath promise_path = PromisePath::automatic;
  // Replies that keep arriving prolong a read up to this.
  Duration max_read_duration = 300s;
  // The chain then accepts an unknown client order id from 2^62 to 2^63 - 1 even if it may have forgotten that id. Set
  // it only if the program durably stores every such id that was accepted, and never sends one again.
  bool keeps_hashed_ids = false;
};

struct ResumedAction {
  SignedAction action;
  uint64_t tag = 0;
  // It is awaited but not sent again. Set it if Listener::on_refused() came for it, or if an earlier key signed it.
  bool is_refused = false;
};

// An action that cannot be sent again, such as one that release 0.5.0 or an earlier one signed.
struct AwaitedAction {
  protocol::OrderId id{};
  protocol::Height expiry_height;
  uint64_t tag = 0;
};

struct AccountOptions {
  // The account key, or a trade-only key that `account` has authorized.
  crypto::SigningKey key;
  // By default, the account whose account key is `key`.
  std::optional<protocol::AccountId> account{};
  // Updates above this height are delivered. By default, the client's first verified height after the account is
  // added, or just below the earliest block that can hold one of `unresolved_actions`.
  std::optional<protocol::Height> resume_after{};
  // From Listener::on_signed() before a restart, in their order, without those resolved up to `resume_after`. Each
  // gets its true outcome and executes at most once. New actions leave once these are resolved or have expired.
  // An action is sent again with its whole bundle.
  std::vector<ResumedAction> unresolved_actions{};
  // These get their true outcomes too, and precede `unresolved_actions`.
  std::vector<AwaitedAction> awaited_actions{};
};

struct SubmitOptions {
  uint64_t tag = 0;
  // 1 to protocol::max_expiry_blocks, counted from the estimate of the height at which the order leaves. An action
  // that may have to wait for an earlier one of its stream gets at least 4.
  uint64_t expiry_blocks = protocol::default_expiry_blocks;
  // The chain refuses the action as `predecessor_failed` unless this client's previous one for the account took effect.
  bool requires_predecessor = false;
};

struct QueuedAction {
  protocol::AccountOperation operation;
  SubmitOptions options{};
};

struct BatchOptions {
  uint64_t first_tag = 0;  // Each action's tag is this plus its index.
  uint64_t expiry_blocks = protocol::default_expiry_blocks;
  bool requires_predecessor = false;  // Of the first action.
  // The batch is CancelOrders followed by post-only limit orders without triggers. The cancels always stand, and the
  // orders are placed only if every action succeeds.
  bool is_atomic = false;
};

}  // namespace tuvalo::client
