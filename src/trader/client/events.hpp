// What a client tells its program. Everything here has been verified, except a refusal and the age of the chain.
#pragma once

#include "protocol/client_messages.hpp"
#include "util/time.hpp"

namespace tuvalo::client {

// One submitted action.
struct OrderRef {
  protocol::AccountId account{};
  protocol::OrderId id{};
  uint64_t tag = 0;  // The program's own value, from SubmitOptions.
};

// One action of a signed bundle. Its encoding holds the whole bundle.
struct SignedAction {
  std::shared_ptr<const crypto::SignedBundle> bundle;
  uint8_t index = 0;  // Among the bundle's actions.
  TUVALO_FIELDS(bundle, index)

  // Returns nothing if the bundle is malformed.
  std::optional<protocol::Action> decode() const {
    std::vector<protocol::BundledAction> actions;
    if (!protocol::decode_bundle(bundle->get_view(), actions) || index >= actions.size()) return std::nullopt;
    return actions[index].action;
  }
};

// A leader's signed promise, for one or more bundles. Keep the pointer, or encode `message`, as evidence.
struct Preconfirmed {
  protocol::ValidatorIndex leader = 0;
  protocol::Preconfirmation message;
};
using PreconfirmedPtr = std::shared_ptr<const Preconfirmed>;

// Valid only during the call that passes it.
struct Saved {
  const protocol::ResultHeader& header;
  const protocol::AccountUpdate& update;
  const protocol::OrderOutcome& outcome;
};

// Why an account's updates cannot be read: its key was revoked or has expired, validators have pruned them, or the
// chain has moved to a protocol version that this SDK lacks.
TUVALO_NAMED_ENUM(UnknownCause, not_authorized, history_unavailable, unsupported_protocol_version)

// `connecting`: no validator has shown a block yet. `stalled`: none has shown a recent one.
TUVALO_NAMED_ENUM(ClientState, connecting, live, stalled)

struct ClientStatus {
  ClientState state = ClientState::connecting;
  protocol::Height height;                            // The highest verified.
  Duration age{};                                     // An upper bound on the time since that block became final.
  std::optional<protocol::ValidatorIndex> validator;  // Empty between connections.
  bool is_status_overdue = false;  // The state is `stalled` by `age` alone: no validator has shown a stall.
};

// Called on the client's loop, never from inside a call to the client. A listener may call the client.
// Each order ends in exactly one of on_saved(), on_dropped() and on_unknown().
class Listener {
 public:
  virtual ~Listener() = default;

  // Before the order's bundle first leaves. Store `action` to resume the order after a restart.
  virtual void on_signed(const OrderRef& /*order*/, const SignedAction& /*action*/) {}
  // At most once, at the first verified promise. It promises inclusion, not priority or a fill. An order can be saved
  // without it.
  virtual void on_preconfirmed(const OrderRef& /*order*/, const PreconfirmedPtr& /*preconfirmed*/) {}
  // At most once, after on_preconfirmed(): no leader before that of `promise` still takes orders, so the order's
  // priority is fixed. A pre-confirmed order that is saved gets it before on_update() and on_saved().
  virtual void on_sequenced(const OrderRef& /*order*/, const PreconfirmedPtr& /*promise*/) {}
  // At most once, and never after on_preconfirmed(). Its whole bundle is refused, and is not sent again. This is one
  // validator's word, and the order may still execute: wait for one of the three calls below before replacing it.
  virtual void on_refused(const OrderRef& /*order*/, protocol::AdmissionRefusal /*reason*/) {}

  // The order executed in a final block. `saved.outcome` says whether it took effect.
  virtual void on_saved(const OrderRef& /*order*/, const Saved& /*saved*/) {}
  // The order had no effect and never will: it has expired, or a later action of its account has executed.
  virtual void on_dropped(const OrderRef& /*order*/) {}
  // The order has expired, and this client can never learn whether it executed.
  virtual void on_unknown(const OrderRef& /*order*/, UnknownCause /*cause*/) {}

  // Every update of every account, in height order, once, also across reconnections. It precedes on_saved() for the
  // orders in it, and holds maker fills, triggers, liquidations, funding and deposits too. One of an unregistered
  // account holds only refusals, and can be left out.
  virtual void on_update(const protocol::ResultHeader& /*header*/, const protocol::AccountUpdate& /*update*/) {}
  // Validators no longer hold some of the account's updates up to `height`. Read the account afresh.
  virtual void on_updates_missed(const protocol::AccountId& /*account*/, protocol::Height /*height*/) {}
  // After the first login, and whenever the answer changes. A refusal is reported only from a validator that is neither
  // behind nor stalled. A refused login is retried.
  virtual void on_login(const protocol::AccountId& /*account*/, bool /*is_authorized*/) {}

  // After Client::subscribe_to_markets(): the markets, and each change of a mark, a funding rate or a parameter, up to
  // 10 times a second. Heights ascend.
  virtual void on_markets(const protocol::MarketsSnapshot& /*snapshot*/) {}
  // Each new highest result. An idle client skips heights.
  virtual void on_result(const protocol::Hashed<protocol::ResultHeader>& /*header*/) {}
  // When the state or the validator changes, and every second while stalled.
  virtual void on_status(const ClientStatus& /*status*/) {}
  // A connection failed or sent something invalid. The client carries on with another validator.
  virtual void on_connection_error(const Error& /*error*/) {}
};

}  // namespace tuvalo::client
