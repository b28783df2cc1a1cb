#include "exchange/order_books.hpp"

namespace tuvalo::exchange {

OrderKeyHash::OrderKeyHash() : seed_(FixedBytesHash{}(FixedBytes<32>{})) {}

void OrderBooks::prefetch_neighbors(const Order& order) const {
  prefetch_line(&pages_[order.page].occupied);
  prefetch_line(&pages_[order.page].levels[get_level_slot(get_key(order))]);
  for (const OrderIndex index :
       {order.previous_in_level, order.next_in_level, order.previous_in_position, order.next_in_position}) {
    prefetch_line(index == no_index ? &order : &orders_[index]);
  }
}

void OrderBooks::release_directory(BookSide& book, int64_t directory_key, uint32_t index) {
  book.directories.erase(directory_key);
  directories_.release(index);
}

void OrderBooks::load_directory(BookSide& book, int64_t directory_key) {
  CachedDirectory& cached = book.get_cache_entry(directory_key);
  if (cached.key != no_key && directories_[cached.index].occupied == 0) {
    release_directory(book, cached.key, cached.index);
  }
  const auto [entry, is_new] = book.directories.try_emplace(directory_key);
  if (is_new) entry->second = directories_.allocate();
  cached = {directory_key, entry->second};
}

void OrderBooks::update_best_level(BookSide& book) {
  for (const auto& [directory_key, index] : book.directories) {
    const Directory& directory = directories_[index];
    if (directory.occupied == 0) continue;
    book.best_page = directory.pages[get_highest_slot(directory.occupied)];
    book.best_key = make_key(directory_key, directory.occupied, pages_[book.best_page].occupied);
    return;
  }
  book.best_key = no_key;
}

void OrderBooks::reduce(OrderIndex index, int64_t size, int64_t filled_size) {
  Order& order = orders_[index];
  order.size -= size;
  order.filled_size = std::min(order.filled_size, INT64_MAX - filled_size) + filled_size;
  pages_[order.page].levels[get_level_slot(get_key(order))].total_size -= size;
}

}  // namespace tuvalo::exchange
