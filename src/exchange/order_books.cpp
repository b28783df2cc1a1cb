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

[[gnu::noinline]] void OrderBooks::release_directory(BookSide& book, int64_t directory_key, uint32_t index) {
  book.directories.erase(directory_key);
  directories_.release(index);
}

[[gnu::noinline]] void OrderBooks::load_directory(BookSide& book, int64_t directory_key) {
  CachedDirectory& cached = book.get_cache_entry(directory_key);
  if (cached.key != no_key && directories_[cached.index].occupied == 0) {
    release_directory(book, cached.key, cached.index);
  }
  const auto [entry, is_new] = book.directories.try_emplace(directory_key);
  if (is_new) entry->second = directories_.allocate();
  cached = {directory_key, entry->second};
}

inline void OrderBooks::update_best_level(BookSide& book) {
  for (const auto& [directory_key, index] : book.directories) {
    const Directory& directory = directories_[index];
    if (directory.occupied == 0) continue;
    book.best_page = directory.pages[get_highest_slot(directory.occupied)];
    book.best_key = make_key(directory_key, directory.occupied, pages_[book.best_page].occupied);
    return;
  }
  book.best_key = no_key;
}

inline uint32_t OrderBooks::find_or_add_page(BookSide& book, int64_t key) {
  const int64_t directory_key = get_directory_key(key);
  CachedDirectory& cached = book.get_cache_entry(directory_key);
  if (cached.key != directory_key) [[unlikely]] load_directory(book, directory_key);
  Directory& directory = directories_[cached.index];
  const size_t slot = get_page_slot(key);
  if ((directory.occupied >> slot & 1) == 0) {
    directory.occupied |= uint64_t{1} << slot;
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
    if (book.get_cache_entry(directory_key).key != directory_key && directory.occupied == 0) {
      release_directory(book, directory_key, page.directory);
    }
  }
  if (key == book.best_key) update_best_level(book);
}

[[gnu::flatten]] void OrderBooks::insert(const Order& order, OrderIndex& position_list) {
  BookSide& book = books_[order.market][order.side];
  const int64_t key = get_key(order);
  const uint32_t page_index = find_or_add_page(book, key);
  book.best_page = key > book.best_key ? page_index : book.best_page;
  book.best_key = std::max(book.best_key, key);
  Page& page = pages_[page_index];
  page.occupied |= 1U << get_level_slot(key);
  Level& level = page.levels[get_level_slot(key)];

  const OrderIndex index = orders_.add(order);
  Order& stored = orders_[index];
  stored.page = page_index;
  stored.previous_in_level = level.last;
  stored.next_in_level = no_index;
  (level.last == no_index ? level.first : orders_[level.last].next_in_level) = index;
  level.last = index;
  level.total_size += order.size;

  stored.previous_in_position = no_index;
  stored.next_in_position = position_list;
  if (position_list != no_index) orders_[position_list].previous_in_position = index;
  position_list = index;

  shards_[order.account % shard_count].emplace(OrderKey{order.account, order.client_order_id}, index);
}

[[gnu::flatten]] void OrderBooks::remove(OrderIndex index, OrderIndex& position_list) {
  const Order& order = orders_[index];
  const int64_t key = get_key(order);
  Level& level = pages_[order.page].levels[get_level_slot(key)];
  level.total_size -= order.size;
  (level.first == index ? level.first : orders_[order.previous_in_level].next_in_level) = order.next_in_level;
  (level.last == index ? level.last : orders_[order.next_in_level].previous_in_level) = order.previous_in_level;
  if (level.first == no_index) release_level(books_[order.market][order.side], key, order.page);

  (position_list == index ? position_list : orders_[order.previous_in_position].next_in_position) =
      order.next_in_position;
  if (order.next_in_position != no_index) {
    orders_[order.next_in_position].previous_in_position = order.previous_in_position;
  }

  shards_[order.account % shard_count].erase(OrderKey{order.account, order.client_order_id});
  orders_.release(index);
}

void OrderBooks::reduce(OrderIndex index, int64_t size, int64_t filled_size) {
  Order& order = orders_[index];
  order.size -= size;
  order.filled_size = std::min(order.filled_size, INT64_MAX - filled_size) + filled_size;
  pages_[order.page].levels[get_level_slot(get_key(order))].total_size -= size;
}

}  // namespace tuvalo::exchange
