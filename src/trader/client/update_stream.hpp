// Puts one account's verified updates in order and detects gaps. A pure state machine.
//
// Its one fact is the delivered height: every update up to it has been delivered. An order that expires by that height
// and was in none of them is dropped.
#pragma once

#include <map>
#include <set>

#include "protocol/account_update.hpp"
#include "protocol/result.hpp"

namespace tuvalo::client {

struct HeaderAndUpdate {
  protocol::ResultHeader header;
  protocol::AccountUpdate update;
};

class UpdateStream {
 public:
  explicit UpdateStream(protocol::Height delivered_height = {})
      : first_height_(delivered_height), delivered_height_(delivered_height) {}

  // No update up to it is ever delivered.
  protocol::Height get_first_height() const { return first_height_; }
  protocol::Height get_delivered_height() const { return delivered_height_; }

  // Returns true if the caller must deliver `update` now. An update that follows a gap is kept for take_next().
  bool accept(const protocol::ResultHeader& header, const protocol::AccountUpdate& update);
  // A kept update whose gap has closed. The caller must deliver it.
  std::optional<HeaderAndUpdate> take_next();
  // The orders with an outcome in a kept update.
  std::set<protocol::OrderId> list_kept_order_ids() const;
  // It is proven that no undelivered update lies at or below `height`.
  void advance(protocol::Height height) { delivered_height_ = std::max(delivered_height_, height); }

  // A heartbeat of `height` names the account's latest update.
  void add_heartbeat(protocol::Height height, protocol::Height update_height) {
    update_height <= delivered_height_ ? advance(height) : add_proven_gap(update_height);
  }
  // It is proven that an undelivered update exists, at `height` or above.
  void add_proven_gap(protocol::Height height) { proven_height_ = std::max(proven_height_, height); }
  // One validator says that updates may exist up to `height`.
  void set_suspected_gap(protocol::Height height) { suspected_height_ = height; }
  protocol::Height get_suspected_height() const { return suspected_height_; }
  bool has_proven_gap() const { return proven_height_ > delivered_height_; }
  bool has_gap() const { return has_proven_gap() || suspected_height_ > delivered_height_; }

  // The height of the update before the first kept one. Without one, the gap's highest height up to `max_height`.
  protocol::Height get_gap_end(protocol::Height max_height) const;
  // Gives up on the gap, up to get_gap_end().
  void skip_gap(protocol::Height max_height);
  // Whether a skipped gap may hold an order with this expiry.
  bool may_have_missed(protocol::Height expiry_height) const;

  // The account may have been unregistered up to `height`, and no update links to its refusals of that time.
  void add_unregistered_height(protocol::Height height) {
    unregistered_height_ = std::max(unregistered_height_, {std::min(height, registered_height_)});
  }
  // Whether an order that left after `send_height` was final, with this expiry, may have had such a refusal.
  bool may_lack_refusal(protocol::Height send_height, protocol::Height expiry_height) const;

 private:
  protocol::Height first_height_;
  protocol::Height delivered_height_;
  protocol::Height proven_height_;
  protocol::Height suspected_height_;
  std::optional<protocol::Height> skipped_height_;
  std::optional<protocol::Height> unregistered_height_;
  protocol::Height registered_height_{UINT64_MAX};  // The lowest at which an update shows the account registered.
  std::map<protocol::Height, HeaderAndUpdate> kept_;
};

}  // namespace tuvalo::client
