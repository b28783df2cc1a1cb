// The actions that the gateway has sent and that have no outcome yet, with the signed bytes that resume them. It is all
// that the gateway knows beyond the chain's updates.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>

#include "client/events.hpp"

namespace tuvalo::gateway {

// Binance's order id. The gateway numbers every order of the account as it learns of it, whoever placed it.
using LocalOrderId = uint64_t;

struct PendingAction {
  uint64_t sequence = 0;
  std::optional<protocol::TradingAction> action;
  std::optional<LocalOrderId> placed_order_id{};
  bool is_refused = false;
  protocol::OrderId id{};
  protocol::Height expiry_height{};
  std::optional<protocol::OrderId> bundle_id{};  // That of the bundle's first action. Empty after an ActionSent.
  uint8_t bundle_index = 0;
  TUVALO_FIELDS(sequence, action, placed_order_id, is_refused, id, expiry_height, bundle_id, bundle_index)
};

std::optional<protocol::TradingAction> find_trading_action(const std::optional<protocol::Action>& action);

class ActionLog {
 public:
  // Appends an action that has no id yet, and returns its sequence.
  uint64_t add_unsigned_action(const std::optional<protocol::TradingAction>& action,
                               std::optional<LocalOrderId> placed_order_id);
  // Each gives ids to the oldest unsigned actions.
  void add_bundle(const std::shared_ptr<const crypto::SignedBundle>& bundle, std::span<const protocol::OrderId> ids);
  void add_single_action(const protocol::OrderId& id, protocol::Height expiry_height);
  void mark_refused(const protocol::OrderId& id);
  std::optional<PendingAction> remove_action(const protocol::OrderId& id);

  // Valid until the next change.
  const PendingAction* find_action(const protocol::OrderId& id) const;
  // In the order sent.
  std::vector<PendingAction> list_actions() const;
  // Empty if an earlier release signed the action.
  std::optional<client::SignedAction> find_signed_action(const PendingAction& pending) const;
  size_t get_unsigned_count() const { return unsigned_actions_.size(); }
  size_t get_action_count() const { return actions_.size() + unsigned_actions_.size(); }
  size_t get_bucket_count() const { return actions_.bucket_count(); }
  uint64_t get_last_sequence() const { return last_sequence_; }
  bool has_action_up_to(uint64_t sequence) const;

  // A checkpoint has these three parts at different offsets.
  void set_last_sequence(uint64_t sequence) { last_sequence_ = sequence; }
  void encode_actions(Encoder& encoder) const;
  void decode_actions(Decoder& decoder);
  void encode_bundles(Encoder& encoder) const { encoder.write(bundles_); }
  void decode_bundles(Decoder& decoder) { decoder.read(bundles_); }

 private:
  struct PendingBundle {
    std::shared_ptr<const crypto::SignedBundle> bundle;
    uint32_t pending_count = 0;
    TUVALO_FIELDS(bundle, pending_count)
  };

  PendingAction& assign_id(const protocol::OrderId& id, protocol::Height expiry_height);

  uint64_t last_sequence_ = 0;
  boost::unordered_flat_map<protocol::OrderId, PendingAction, FixedBytesHash> actions_;
  std::map<protocol::OrderId, PendingBundle> bundles_;
  std::deque<PendingAction> unsigned_actions_;
};

}  // namespace tuvalo::gateway
