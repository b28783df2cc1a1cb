// How a result certifies state and absence. Each registered account has a heartbeat under StateRoots::heartbeat_root
// once per period of block time, and in every block that updates it. So one validator can prove an account's state, and
// that it has withheld no update.
#pragma once

#include "protocol/action.hpp"

namespace tuvalo::protocol {

// Block time passes in ticks. A block has the scheduled heartbeats of the slot of each tick that began since its
// parent.
inline constexpr uint64_t heartbeat_tick_ms = 14;
inline constexpr uint64_t heartbeat_slot_count = 64;
// With a block interval added, it is below the delay after which an idle client asks for a status.
inline constexpr uint64_t heartbeat_period_ms = heartbeat_tick_ms * heartbeat_slot_count;
// It bounds the work that one account causes in a block.
inline constexpr size_t max_heartbeat_order_count = 128;

// Whether the chain has had a later heartbeat of an account by `time_ms` than one of `heartbeat_time_ms`. Both are the
// times of blocks.
constexpr bool is_heartbeat_superseded(uint64_t heartbeat_time_ms, uint64_t time_ms) {
  return time_ms >= heartbeat_time_ms + heartbeat_period_ms;
}

struct Heartbeat {
  static constexpr std::string_view tag = "tuvalo/heartbeat";
  AccountId account{};
  FixedBytes<16> salt{};
  Height update_height;  // of the account's latest update up to this block
  // False if the view omits them, because there are more than `max_heartbeat_order_count`.
  bool has_open_orders = true;
  Hash view_hash{};
  TUVALO_FIELDS(account, salt, update_height, has_open_orders, view_hash)
  bool operator==(const Heartbeat&) const = default;
};

// `encoding` is that of an AccountView.
inline Hash compute_view_hash(ByteView encoding) {
  return crypto::compute_tagged_hash("tuvalo/account-view", encoding);
}

inline Hash compute_markets_hash(const std::vector<MarketView>& markets) {
  return crypto::hash_encoded("tuvalo/markets", markets);
}

}  // namespace tuvalo::protocol
