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
// Up to this many open orders and runs of used ids, every heartbeat of an account has a complete ListPage.
inline constexpr size_t max_short_list_count = 128;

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
  Hash view_hash{};      // of its AccountView, without the open orders
  Hash page_hash{};      // of its ListPage
  TUVALO_FIELDS(account, salt, update_height, view_hash, page_hash)
  bool operator==(const Heartbeat&) const = default;
};

// `encoding` is that of an AccountView.
inline Hash compute_view_hash(ByteView encoding) {
  return crypto::compute_tagged_hash("tuvalo/account-view", encoding);
}

// The first and the last of some consecutive client order ids.
using ClientOrderIdRun = std::pair<ClientOrderId, ClientOrderId>;

// An account's open orders and used ids after one block. They can be long, so between two scheduled heartbeats a page
// holds only the block's changes. Every list is ascending.
struct ListPage {
  // Absent if the page is complete. Otherwise it changes the lists of a heartbeat with this `update_height`.
  std::optional<Height> base_update_height;
  std::vector<ClientOrderId> changed_ids;  // Those that `open_orders` lacks are no longer open.
  std::vector<OpenOrderView> open_orders;
  std::vector<ClientOrderIdRun> used_id_runs;
  TUVALO_FIELDS(base_update_height, changed_ids, open_orders, used_id_runs)
  bool operator==(const ListPage&) const = default;
};

// The order whose change `event` reports.
std::optional<ClientOrderId> find_client_order_id(const TradingEvent& event);

// Adds `run` to `runs`, none of which may start above it.
void append_id_run(std::vector<ClientOrderIdRun>& runs, ClientOrderIdRun run);

// `encoding` is that of a ListPage.
inline Hash compute_page_hash(ByteView encoding) { return crypto::compute_tagged_hash("tuvalo/list-page", encoding); }

inline Hash compute_markets_hash(const std::vector<MarketView>& markets) {
  return crypto::hash_encoded("tuvalo/markets", markets);
}

}  // namespace tuvalo::protocol
