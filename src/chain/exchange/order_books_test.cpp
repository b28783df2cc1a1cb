#include "exchange/order_books.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "exchange/market.hpp"

namespace tuvalo::exchange {
namespace {

// One side of one book, next to a sorted map of the same orders. Ids count up, so they also give the time priority.
class ComparedBook {
 public:
  explicit ComparedBook(Side side) : side_(side) { books_.add_market(); }

  size_t get_order_count() const { return expected_.size(); }

  void add_order(int64_t price) {
    books_.insert({.client_order_id = ++last_id_, .price = price, .size = 1, .side = side_}, position_list_);
    expected_.emplace(-get_sign(side_) * price, last_id_);
  }

  void remove_order(size_t rank) {
    const auto entry = std::next(expected_.begin(), static_cast<ptrdiff_t>(rank));
    const OrderIndex index = books_.find_order({0, entry->second});
    ASSERT_NE(index, no_index);
    books_.remove(index, position_list_);
    ASSERT_EQ(books_.find_order({0, entry->second}), no_index);
    expected_.erase(entry);
  }

  void expect_equal_orders() const {
    std::vector<std::pair<int64_t, ClientOrderId>> orders;
    books_.visit_levels(0, side_, [&](int64_t price, const OrderBooks::Level& level) {
      for (OrderIndex index = level.first; index != no_index; index = books_[index].next_in_level) {
        orders.emplace_back(-get_sign(side_) * price, books_[index].client_order_id);
      }
      return true;
    });
    ASSERT_EQ(orders, std::vector(expected_.begin(), expected_.end()));
    const OrderIndex best = books_.find_match(0, side_, side_ == Side::buy ? 1 : max_lot_value);
    ASSERT_EQ(best, orders.empty() ? no_index : books_.find_order({0, orders.front().second}));
    if (orders.empty()) return;
    ASSERT_TRUE(books_.is_crossing(0, get_opposite(side_), books_[best].price));
    ASSERT_FALSE(books_.is_crossing(0, get_opposite(side_), books_[best].price + get_sign(side_)));
  }

 private:
  Side side_;
  OrderBooks books_;
  OrderList position_list_;
  ClientOrderId last_id_ = 0;
  std::set<std::pair<int64_t, ClientOrderId>> expected_;
};

TEST(OrderBooks, KeepsPriorityAtAnyDensityOfPrices) {
  for (const Side side : both_sides) {
    for (const int64_t price_range :
         {int64_t{40}, int64_t{3'000}, int64_t{40'000}, int64_t{70'000}, int64_t{300'000}, max_lot_value}) {
      std::mt19937_64 random(price_range);
      ComparedBook book(side);
      for (int step = 0; step < 8'000 && !HasFatalFailure(); ++step) {
        const bool is_growing = step / 500 % 2 == 0;
        if (book.get_order_count() == 0 || random() % 10 < (is_growing ? 7U : 2U)) {
          book.add_order(1 + static_cast<int64_t>(random() % price_range));
        } else {
          book.remove_order(random() % 3 == 0 ? 0 : random() % book.get_order_count());
        }
        book.expect_equal_orders();
      }
    }
  }
}

TEST(OrderTable, FindsEveryIndexAmongCollidingHashes) {
  std::mt19937 random(1);
  OrderTable table;
  std::map<uint32_t, uint32_t> hashes;
  for (int step = 0; step < 50'000; ++step) {
    const uint32_t index = random() % 300;
    // Hashes near zero on both sides make the probe sequences wrap around.
    const auto [entry, is_new] = hashes.try_emplace(index, random() % 64 - 32);
    ASSERT_EQ(table.find(entry->second, [&](uint32_t other) { return other == index; }), is_new ? no_index : index);
    if (is_new) {
      table.insert(entry->second, index);
    } else {
      table.erase(entry->second, index);
      hashes.erase(entry);
    }
  }
}

}  // namespace
}  // namespace tuvalo::exchange
