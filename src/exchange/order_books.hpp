// The resting orders of every market in price-time priority. It knows nothing of margin.
// Price levels are grouped in pages of adjacent prices. Finding, shrinking and removing an order take constant time,
// and the B-tree that orders the pages changes only when a page comes or goes.
#pragma once

#include <absl/container/btree_map.h>

#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>

#include "exchange/exchange.hpp"
#include "exchange/pool.hpp"

namespace tuvalo::exchange {

using protocol::ClientOrderId;
using protocol::MarketId;
using protocol::Side;
using OrderIndex = uint32_t;

// Two values, one for each side.
template <class T>
struct BySide {
  std::array<T, 2> values{};
  TUVALO_FIELDS(values)
  T& operator[](Side side) { return values[static_cast<size_t>(side)]; }
  const T& operator[](Side side) const { return values[static_cast<size_t>(side)]; }
};

inline constexpr std::array both_sides{Side::buy, Side::sell};

constexpr int64_t get_sign(Side side) { return side == Side::buy ? 1 : -1; }

struct alignas(64) Order {
  ClientOrderId client_order_id = 0;
  int64_t price = 0;
  int64_t size = 0;  // Remaining.
  int64_t filled_size = 0;
  AccountIndex account = 0;
  MarketId market = 0;
  Side side = Side::buy;
  bool post_only = false;
  bool reduce_only = false;
  TUVALO_FIELDS(client_order_id, price, size, filled_size, account, post_only, reduce_only)

  uint32_t page = no_index;
  OrderIndex previous_in_level = no_index;
  OrderIndex next_in_level = no_index;
  OrderIndex previous_in_position = no_index;
  OrderIndex next_in_position = no_index;
};
static_assert(sizeof(Order) == 64, "an order fills one cache line");

struct OrderKey {
  AccountIndex account = 0;
  ClientOrderId client_order_id = 0;
  TUVALO_FIELDS(account, client_order_id)
  auto operator<=>(const OrderKey&) const = default;
};

// Keyed per process, because traders choose the ids. No table that uses it is ever iterated.
class OrderKeyHash {
 public:
  using is_avalanching = void;  // NOLINT(readability-identifier-naming)
  OrderKeyHash();
  size_t operator()(const OrderKey& key) const {
    return fold(fold(key.client_order_id ^ seed_, (seed_ >> 7) ^ key.account), 0x9e37'79b9'7f4a'7c15);
  }

 private:
  static uint64_t fold(uint64_t left, uint64_t right) {
    const auto product = static_cast<unsigned __int128>(left) * right;
    return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
  }

  uint64_t seed_;
};

class OrderBooks {
 public:
  void add_market() { books_.emplace_back(); }
  uint32_t get_order_count() const { return orders_.get_count(); }
  const Order& operator[](OrderIndex index) const { return orders_[index]; }

  // Returns `no_index` if there is none.
  OrderIndex find_order(const OrderKey& key) const {
    const auto& shard = shards_[key.account % shard_count];
    const auto entry = shard.find(key);
    return entry == shard.end() ? no_index : entry->second;
  }

  // Returns the first order of `side` that a taker limited at `limit_price` can trade with, or `no_index`.
  OrderIndex find_match(MarketId market, Side side, int64_t limit_price) const {
    const Pages& pages = books_[market][side];
    if (pages.empty()) return no_index;
    const auto [page_key, page_index] = *pages.rbegin();
    const int slot = std::bit_width(pages_[page_index].occupied) - 1;
    return page_key * levels_per_page + slot < get_sign(side) * limit_price ? no_index
                                                                            : pages_[page_index].levels[slot].first;
  }

  // Prefetches what remove() writes.
  void prefetch_neighbors(const Order& order) const;

  // Queues `order` last at its price, and links it into the list that starts at `position_list`.
  void insert(const Order& order, OrderIndex& position_list);
  void remove(OrderIndex index, OrderIndex& position_list);
  // Lowers the remaining size by `size`, of which `filled_size` was traded. The order keeps its priority.
  void reduce(OrderIndex index, int64_t size, int64_t filled_size);

  struct Level {
    OrderIndex first = no_index;
    OrderIndex last = no_index;
    int64_t total_size = 0;
  };

  // Calls `visit(price, level)`, best price first, while it returns true.
  void visit_levels(MarketId market, Side side, auto&& visit) const {
    const Pages& pages = books_[market][side];
    for (auto entry = pages.rbegin(); entry != pages.rend(); ++entry) {
      const Page& page = pages_[entry->second];
      for (uint32_t occupied = page.occupied; occupied != 0; occupied ^= std::bit_floor(occupied)) {
        const int slot = std::bit_width(occupied) - 1;
        if (!visit(get_sign(side) * (entry->first * levels_per_page + slot), page.levels[slot])) return;
      }
    }
  }

  // Calls `visit(order)` in priority order while it returns true.
  void visit_orders(MarketId market, Side side, auto&& visit) const {
    visit_levels(market, side, [&](int64_t /*price*/, const Level& level) {
      OrderIndex index = level.first;
      while (index != no_index && visit(orders_[index])) index = orders_[index].next_in_level;
      return index == no_index;
    });
  }

 private:
  static constexpr int page_bits = 4;
  static constexpr int levels_per_page = 1 << page_bits;

  struct Page {
    uint32_t occupied = 0;  // A bit for each level that has an order.
    std::array<Level, levels_per_page> levels;
  };
  // A level's key is sign x price, so the best page of either side is last, where a B-tree moves the fewest entries.
  using Pages = absl::btree_map<int64_t, uint32_t>;
  static int64_t get_page_key(const Order& order) { return (get_sign(order.side) * order.price) >> page_bits; }
  static size_t get_slot(const Order& order) { return (get_sign(order.side) * order.price) & (levels_per_page - 1); }

  // Sharded so that a rehash moves a small share of the orders.
  static constexpr size_t shard_count = 64;

  Pool<Order> orders_;
  Pool<Page> pages_;
  std::vector<BySide<Pages>> books_;
  std::array<boost::unordered_flat_map<OrderKey, OrderIndex, OrderKeyHash>, shard_count> shards_;
};

}  // namespace tuvalo::exchange
