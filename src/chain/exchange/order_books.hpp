// The resting orders of every market in price-time priority. It knows nothing of margin.
// Price levels are the leaves of a two-level radix tree with bitmaps: 16 levels in a page, 64 pages in a directory.
// Adding, finding, shrinking and removing an order take constant time, and the B-tree that orders the directories
// changes only when a directory is created or released.
//
// Pegged orders have a tree of their own, keyed by their offset from the market's reference price, so a new reference
// moves them all in constant time. Readers see both trees merged by price, with fixed orders first at an equal price.
#pragma once

#include <absl/container/btree_map.h>

#include <bit>
#include <functional>

#include "exchange/exchange.hpp"
#include "exchange/order_table.hpp"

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

constexpr int64_t get_sign(Side side) {
  static_assert(static_cast<int>(Side::buy) == 0 && static_cast<int>(Side::sell) == 1);
  // Arithmetic, because a branch on the side of an order is unpredictable.
  return 1 - 2 * static_cast<int64_t>(side);
}

// A limit that every order of `side` is within, even a pegged one whose price has left the market's range.
constexpr int64_t get_widest_limit(Side side) { return -get_sign(side) * (int64_t{1} << 60); }

inline constexpr int generation_bits = 24;

// The orders of one account in one market, newest first. Advancing `generation` cancels them all in constant time.
struct OrderList {
  OrderIndex first = no_index;
  uint32_t count = 0;
  uint32_t generation : generation_bits = 0;
};

struct alignas(64) Order {
  ClientOrderId client_order_id = 0;
  int64_t price = 0;  // The offset, if `is_pegged`. See OrderBooks::get_price().
  int64_t size = 0;   // Remaining.
  int64_t filled_size = 0;
  AccountIndex account = 0;
  MarketId market = 0;
  Side side = Side::buy;
  bool reduce_only : 1 = false;
  bool post_only : 1 = false;
  bool is_pegged : 1 = false;
  bool has_terms : 1 = false;          // It has an entry in State::order_terms.
  bool has_zero_slippage : 1 = false;  // Otherwise it is listed with the default, which a limit order ignores.

  uint32_t generation = 0;   // That of its OrderList when it was inserted.
  uint32_t page = no_index;  // `no_index` while the order is detached from its price level.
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
  OrderBooks();
  void add_market() { books_.emplace_back(); }
  void set_peg_reference(MarketId market, int64_t price) {
    for (const Side side : both_sides) books_[market][side].pegged.key_offset = get_sign(side) * price;
  }
  // A pegged order's price may be outside the market's range.
  int64_t get_price(const Order& order) const {
    return order.is_pegged ? order.price + books_[order.market][Side::buy].pegged.key_offset : order.price;
  }
  uint32_t get_order_count() const { return orders_.get_count(); }
  // The most orders that the books have held, which is what detach_where() scans.
  uint32_t get_peak_order_count() const { return orders_.get_end_index(); }
  const Order& operator[](OrderIndex index) const { return orders_[index]; }

  // Returns `no_index` if there is none.
  OrderIndex find_order(const OrderKey& key) const {
    const size_t hash = compute_hash(key);
    return shards_[get_shard(hash)].find(static_cast<uint32_t>(hash), [&](OrderIndex index) {
      return orders_[index].client_order_id == key.client_order_id && orders_[index].account == key.account;
    });
  }

  // For prefetching: the first reads nothing, and the second reads only what the first loaded.
  void prefetch_slot(size_t hash) const { shards_[get_shard(hash)].prefetch(static_cast<uint32_t>(hash)); }
  OrderIndex find_probable_order(size_t hash) const {
    return shards_[get_shard(hash)].find(static_cast<uint32_t>(hash), [](OrderIndex /*index*/) { return true; });
  }
  size_t compute_hash(const OrderKey& key) const { return key_hash_(key); }

  // Whether a taker on `taker_side`, limited at `limit_price`, can trade.
  bool is_crossing(MarketId market, Side taker_side, int64_t limit_price) const {
    return books_[market].values[1 - static_cast<size_t>(taker_side)].get_best_key() >=
           -get_sign(taker_side) * limit_price;
  }
  // Whether the best bid has reached the best ask. That takes a new reference, or an order that cannot fill.
  bool is_crossed(MarketId market) const {
    return books_[market][Side::buy].get_best_key() >= -books_[market][Side::sell].get_best_key();
  }

  // Returns the first order of `side` that a taker limited at `limit_price` can trade with, or `no_index`.
  OrderIndex find_match(MarketId market, Side side, int64_t limit_price) const {
    const Trees& trees = books_[market][side];
    if (trees.get_best_key() < get_sign(side) * limit_price) return no_index;
    const BookSide& book = trees.get_best_key() == trees.fixed.best_key ? trees.fixed : trees.pegged;
    return pages_[book.best_page].levels[get_level_slot(book.best_key)].first;
  }

  // Queues `order` last at its price, and links it first in `list`.
  void insert(const Order& order, OrderList& list) { attach(insert_detached(order, list)); }
  // A detached order can be found by its key and through `list`, but is in no price level.
  OrderIndex insert_detached(const Order& order, OrderList& list);
  void detach(OrderIndex index);
  // Detaches every order that satisfies `predicate`. It scans the orders' memory instead of following their links.
  void detach_where(const std::function<bool(const Order&)>& predicate);
  void remove(OrderIndex index, OrderList& list);
  void move_to_front(OrderIndex index, OrderList& list) {
    unlink(index, list);
    link(index, list);
  }
  // Lowers the remaining size by `size`, of which `filled_size` was traded. The order keeps its priority.
  void reduce(OrderIndex index, int64_t size, int64_t filled_size);

  struct Level {
    OrderIndex first = no_index;
    OrderIndex last = no_index;
  };

  // What an insert reads, in the order of its dependent loads. Each function reads only what the previous one loaded.
  void prefetch_book(MarketId market, Side side, int64_t price) const {
    const BookSide& book = books_[market][side].fixed;
    prefetch_line(&book.best_key);
    prefetch_line(&book.cache[get_cache_slot(get_directory_key(get_sign(side) * price))]);
  }
  void prefetch_directory(MarketId market, Side side, int64_t price) const {
    const int64_t key = get_sign(side) * price;
    const CachedDirectory& cached = books_[market][side].fixed.cache[get_cache_slot(get_directory_key(key))];
    if (cached.key != get_directory_key(key)) return;
    prefetch_line(&directories_[cached.index].occupied);
    prefetch_line(&directories_[cached.index].pages[get_page_slot(key)]);
  }
  // Returns the level that an order would join, or null if it has no page or finding it would take a search.
  const Level* prefetch_level(MarketId market, Side side, int64_t price) const {
    const int64_t key = get_sign(side) * price;
    const CachedDirectory& cached = books_[market][side].fixed.cache[get_cache_slot(get_directory_key(key))];
    if (cached.key != get_directory_key(key)) return nullptr;
    const Directory& directory = directories_[cached.index];
    if ((directory.occupied >> get_page_slot(key) & 1) == 0) return nullptr;
    const Page& page = pages_[directory.pages[get_page_slot(key)]];
    prefetch_line(&page.occupied);
    prefetch_line(&page.levels[get_level_slot(key)]);
    return &page.levels[get_level_slot(key)];
  }
  // Loads the memory that the next `count` inserts will reuse.
  void prefetch_free_orders(size_t count) const { orders_.prefetch_free(count); }
  uint32_t get_page_count() const { return pages_.get_count(); }
  // These prefetch what remove() writes, without and with the order's slot in the table.
  void prefetch_neighbors(const Order& order) const;
  void prefetch_removal(const Order& order) const {
    prefetch_neighbors(order);
    prefetch_slot(compute_hash({order.account, order.client_order_id}));
  }

  // Calls `visit(price, level)`, best price first, while it returns true.
  void visit_levels(MarketId market, Side side, auto&& visit) const {
    const BookSide& pegged = books_[market][side].pegged;
    auto [pegged_key, pegged_level] = find_level(pegged, pegged.best_key);
    const auto visit_pegged_levels_above = [&, &next_key = pegged_key, &next_level = pegged_level](int64_t key) {
      for (; next_level != nullptr && next_key + pegged.key_offset > key;
           std::tie(next_key, next_level) = find_level(pegged, next_key - 1)) {
        if (!visit(get_sign(side) * (next_key + pegged.key_offset), *next_level)) return false;
      }
      return true;
    };
    for (const auto& [directory_key, index] : books_[market][side].fixed.directories) {
      const Directory& directory = directories_[index];
      for (uint64_t pages = directory.occupied; pages != 0; pages ^= std::bit_floor(pages)) {
        const Page& page = pages_[directory.pages[get_highest_slot(pages)]];
        for (uint64_t levels = page.occupied; levels != 0; levels ^= std::bit_floor(levels)) {
          const int64_t key = make_key(directory_key, pages, levels);
          if (!visit_pegged_levels_above(key) || !visit(get_sign(side) * key, page.levels[get_level_slot(key)])) return;
        }
      }
    }
    visit_pegged_levels_above(no_key);
  }

  // Calls `visit(order)` in priority order while it returns true.
  void visit_orders(MarketId market, Side side, auto&& visit) const {
    visit_levels(market, side, [&](int64_t /*price*/, const Level& level) {
      OrderIndex index = level.first;
      while (index != no_index && visit(orders_[index])) index = orders_[index].next_in_level;
      return index == no_index;
    });
  }

  // Calls `visit(index, order)`, newest first.
  void visit_list(const OrderList& list, auto&& visit) const {
    for (OrderIndex index = list.first; index != no_index; index = orders_[index].next_in_position) {
      visit(index, orders_[index]);
    }
  }

  // Follows the `next` links from all of `cursors` in lockstep, so that the cache misses of different chains overlap.
  // Calls `visit(chain_index, order)` for the first `max_length` orders of each chain.
  void visit_chains(std::span<OrderIndex> cursors, OrderIndex Order::* next, size_t max_length, auto&& visit) const {
    for (bool has_more = true; has_more && max_length-- > 0;) {
      has_more = false;
      for (size_t chain = 0; chain < cursors.size(); ++chain) {
        if (cursors[chain] == no_index) continue;
        visit(chain, orders_[cursors[chain]]);
        cursors[chain] = orders_[cursors[chain]].*next;
        if (cursors[chain] != no_index) prefetch_line(&orders_[cursors[chain]]);
        has_more = true;
      }
    }
  }

 private:
  static constexpr int page_bits = 4;
  static constexpr int directory_bits = 6;
  static constexpr int64_t no_key = INT64_MIN / 2;  // Adding a price to it does not overflow.

  // A released page or directory is empty, so it is reused without being initialized again.
  struct Page {
    uint32_t occupied = 0;  // A bit for each level that has an order.
    uint32_t directory = no_index;
    std::array<Level, 1 << page_bits> levels;
  };

  struct Directory {
    uint64_t occupied = 0;  // A bit for each valid element of `pages`.
    std::array<uint32_t, 1 << directory_bits> pages{};
  };

  struct CachedDirectory {
    int64_t key = no_key;
    uint32_t index = no_index;
  };

  struct BookSide {
    int64_t best_key = no_key;
    int64_t key_offset = 0;  // For pegged orders: sign x the reference price.
    uint32_t best_page = no_index;
    uint32_t cached_count = 0;
    uint64_t occupied_cache_slots = 0;  // A bit for each cached directory that has an order.
    absl::btree_map<int64_t, uint32_t, std::greater<>> directories;
    // Direct-mapped, in front of `directories`. Only a cached directory may be empty: it is kept until it is evicted,
    // because a thin book would otherwise create and release one for most orders.
    std::array<CachedDirectory, 64> cache;
  };

  struct Trees {
    BookSide fixed;
    BookSide pegged;

    // sign x the best price of both.
    int64_t get_best_key() const { return std::max(fixed.best_key, pegged.best_key + pegged.key_offset); }
  };

  // A level's key is sign x price, so the best level of either side has the highest key.
  static int64_t get_key(const Order& order) { return get_sign(order.side) * order.price; }
  static size_t get_level_slot(int64_t key) { return key & ((1 << page_bits) - 1); }
  static size_t get_page_slot(int64_t key) { return (key >> page_bits) & ((1 << directory_bits) - 1); }
  static int64_t get_directory_key(int64_t key) { return key >> (page_bits + directory_bits); }
  static size_t get_cache_slot(int64_t directory_key) { return directory_key & 63; }
  static int get_highest_slot(uint64_t bits) { return 63 - std::countl_zero(bits); }
  // The key of the highest of `level_bitmap` in the highest of `page_bitmap`.
  static int64_t make_key(int64_t directory_key, uint64_t page_bitmap, uint64_t level_bitmap) {
    return (((directory_key << directory_bits) + get_highest_slot(page_bitmap)) << page_bits) +
           get_highest_slot(level_bitmap);
  }

  BookSide& get_book(const Order& order) {
    Trees& trees = books_[order.market][order.side];
    return order.is_pegged ? trees.pegged : trees.fixed;
  }
  // The best level whose key is at most `max_key`, or null.
  std::pair<int64_t, const Level*> find_level(const BookSide& book, int64_t max_key) const;
  void load_directory(BookSide& book, int64_t directory_key);
  void release_directory(BookSide& book, int64_t directory_key, uint32_t index);
  CachedDirectory find_best_directory(const BookSide& book) const;
  void update_best_level(BookSide& book);
  void attach(OrderIndex index);
  void link(OrderIndex index, OrderList& list);
  void unlink(OrderIndex index, OrderList& list);
  uint32_t find_or_add_page(BookSide& book, int64_t key);
  void release_level(BookSide& book, int64_t key, uint32_t page_index);

  // Sharded so that a rehash moves a small share of the orders.
  static constexpr size_t shard_count = 64;
  static size_t get_shard(size_t hash) { return (hash >> 32) % shard_count; }

  Pool<Order> orders_;
  Pool<Page> pages_;
  Pool<Directory> directories_;
  std::vector<BySide<Trees>> books_;
  OrderKeyHash key_hash_;
  std::array<OrderTable, shard_count> shards_;
};

// These are inline so that a new order goes from registers to its slot without a copy on the stack.

inline uint32_t OrderBooks::find_or_add_page(BookSide& book, int64_t key) {
  const int64_t directory_key = get_directory_key(key);
  CachedDirectory& cached = book.cache[get_cache_slot(directory_key)];
  if (cached.key != directory_key) [[unlikely]]
    load_directory(book, directory_key);
  Directory& directory = directories_[cached.index];
  const size_t slot = get_page_slot(key);
  if ((directory.occupied >> slot & 1) == 0) {
    directory.occupied |= uint64_t{1} << slot;
    book.occupied_cache_slots |= uint64_t{1} << get_cache_slot(directory_key);
    directory.pages[slot] = pages_.allocate();
    pages_[directory.pages[slot]].directory = cached.index;
  }
  return directory.pages[slot];
}

inline void OrderBooks::release_level(BookSide& book, int64_t key, uint32_t page_index) {
  Page& page = pages_[page_index];
  page.occupied ^= 1U << get_level_slot(key);
  if (page.occupied == 0) {
    pages_.release(page_index);
    Directory& directory = directories_[page.directory];
    directory.occupied ^= uint64_t{1} << get_page_slot(key);
    const int64_t directory_key = get_directory_key(key);
    const size_t slot = get_cache_slot(directory_key);
    if (book.cache[slot].key == directory_key) {
      book.occupied_cache_slots &= ~(static_cast<uint64_t>(directory.occupied == 0) << slot);
    } else if (directory.occupied == 0) {
      release_directory(book, directory_key, page.directory);
    }
  }
  if (key == book.best_key) update_best_level(book);
}

inline void OrderBooks::attach(OrderIndex index) {
  Order& order = orders_[index];
  BookSide& book = get_book(order);
  const int64_t key = get_key(order);
  order.page = find_or_add_page(book, key);
  book.best_page = key > book.best_key ? order.page : book.best_page;
  book.best_key = std::max(book.best_key, key);
  Page& page = pages_[order.page];
  Level& level = page.levels[get_level_slot(key)];
  if (level.last == no_index) page.occupied |= 1U << get_level_slot(key);
  order.previous_in_level = level.last;
  order.next_in_level = no_index;
  (level.last == no_index ? level.first : orders_[level.last].next_in_level) = index;
  level.last = index;
}

inline void OrderBooks::detach(OrderIndex index) {
  Order& order = orders_[index];
  const int64_t key = get_key(order);
  Level& level = pages_[order.page].levels[get_level_slot(key)];
  (level.first == index ? level.first : orders_[order.previous_in_level].next_in_level) = order.next_in_level;
  (level.last == index ? level.last : orders_[order.next_in_level].previous_in_level) = order.previous_in_level;
  if (level.first == no_index) release_level(get_book(order), key, order.page);
  order.page = no_index;
}

inline void OrderBooks::link(OrderIndex index, OrderList& list) {
  Order& order = orders_[index];
  order.previous_in_position = no_index;
  order.next_in_position = list.first;
  if (list.first != no_index) orders_[list.first].previous_in_position = index;
  list.first = index;
  ++list.count;
}

inline void OrderBooks::unlink(OrderIndex index, OrderList& list) {
  const Order& order = orders_[index];
  (list.first == index ? list.first : orders_[order.previous_in_position].next_in_position) = order.next_in_position;
  if (order.next_in_position != no_index) {
    orders_[order.next_in_position].previous_in_position = order.previous_in_position;
  }
  --list.count;
}

inline OrderIndex OrderBooks::insert_detached(const Order& order, OrderList& list) {
  const OrderIndex index = orders_.allocate();
  // Field by field, because a copy of the whole would wait for the narrower stores that have just built `order`.
  new (&orders_[index]) Order{order.client_order_id, order.price,     order.size,      order.filled_size,
                              order.account,         order.market,    order.side,      order.reduce_only,
                              order.post_only,       order.is_pegged, order.has_terms, order.has_zero_slippage,
                              list.generation};
  link(index, list);
  const size_t hash = compute_hash({order.account, order.client_order_id});
  shards_[get_shard(hash)].insert(static_cast<uint32_t>(hash), index);
  return index;
}

inline void OrderBooks::remove(OrderIndex index, OrderList& list) {
  const Order& order = orders_[index];
  if (order.page != no_index) detach(index);
  unlink(index, list);
  const size_t hash = compute_hash({order.account, order.client_order_id});
  shards_[get_shard(hash)].erase(static_cast<uint32_t>(hash), index);
  orders_.release(index);
}

}  // namespace tuvalo::exchange
