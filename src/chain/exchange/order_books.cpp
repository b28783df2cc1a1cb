#include "exchange/order_books.hpp"

namespace tuvalo::exchange {

OrderKeyHash::OrderKeyHash() : seed_(FixedBytesHash{}(FixedBytes<32>{})) {}

OrderBooks::OrderBooks() {
  // The shards fill at the same rate, so with equal thresholds all would double in the same block.
  for (uint32_t shard = 0; shard < shard_count; ++shard) shards_[shard] = OrderTable(32 + 32 * shard / shard_count);
}

void OrderBooks::prefetch_neighbors(const Order& order) const {
  if (order.page == no_index) return;
  prefetch_line(&pages_[order.page].occupied);
  prefetch_line(&pages_[order.page].levels[get_level_slot(get_key(order))]);
  for (const OrderIndex index :
       {order.previous_in_level, order.next_in_level, order.previous_in_position, order.next_in_position}) {
    prefetch_line(index == no_index ? &order : &orders_[index]);
  }
}

std::pair<int64_t, const OrderBooks::Level*> OrderBooks::find_level(const BookSide& book, int64_t max_key) const {
  if (book.best_key == no_key) return {no_key, nullptr};
  for (auto entry = book.directories.lower_bound(get_directory_key(max_key)); entry != book.directories.end();
       ++entry) {
    const Directory& directory = directories_[entry->second];
    uint64_t pages = directory.occupied;
    if (entry->first == get_directory_key(max_key)) pages &= UINT64_MAX >> (63 - get_page_slot(max_key));
    for (; pages != 0; pages ^= std::bit_floor(pages)) {
      const Page& page = pages_[directory.pages[get_highest_slot(pages)]];
      for (uint64_t levels = page.occupied; levels != 0; levels ^= std::bit_floor(levels)) {
        const int64_t key = make_key(entry->first, pages, levels);
        if (key <= max_key) return {key, &page.levels[get_level_slot(key)]};
      }
    }
  }
  return {no_key, nullptr};
}

void OrderBooks::release_directory(BookSide& book, int64_t directory_key, uint32_t index) {
  book.directories.erase(directory_key);
  directories_.release(index);
}

void OrderBooks::load_directory(BookSide& book, int64_t directory_key) {
  const size_t slot = get_cache_slot(directory_key);
  CachedDirectory& cached = book.cache[slot];
  if (cached.key == no_key) {
    ++book.cached_count;
  } else if (directories_[cached.index].occupied == 0) {
    release_directory(book, cached.key, cached.index);
  }
  const auto [entry, is_new] = book.directories.try_emplace(directory_key);
  if (is_new) entry->second = directories_.allocate();
  cached = {directory_key, entry->second};
  // The caller is about to add an order.
  book.occupied_cache_slots |= uint64_t{1} << slot;
}

// Requires that no order is better than `book.best_key`.
inline OrderBooks::CachedDirectory OrderBooks::find_best_directory(const BookSide& book) const {
  const int64_t previous_key = get_directory_key(book.best_key);
  const bool is_all_cached = book.cached_count == book.directories.size();
  if (book.occupied_cache_slots != 0) {
    // The nearest occupied slot at or below that of `previous_key`, wrapping around.
    const int distance =
        std::countl_zero(std::rotr(book.occupied_cache_slots, static_cast<int>(get_cache_slot(previous_key) + 1)));
    const CachedDirectory& cached = book.cache[get_cache_slot(previous_key - distance)];
    if (cached.key == previous_key - distance && (is_all_cached || distance == 0)) return cached;
  } else if (is_all_cached) {
    return {};
  }
  for (auto entry = book.directories.lower_bound(previous_key); entry != book.directories.end(); ++entry) {
    if (directories_[entry->second].occupied != 0) return {entry->first, entry->second};
  }
  return {};
}

void OrderBooks::update_best_level(BookSide& book) {
  const CachedDirectory best = find_best_directory(book);
  if (best.key == no_key) {
    book.best_key = no_key;
    return;
  }
  const Directory& directory = directories_[best.index];
  book.best_page = directory.pages[get_highest_slot(directory.occupied)];
  book.best_key = make_key(best.key, directory.occupied, pages_[book.best_page].occupied);
}

void OrderBooks::detach_where(const std::function<bool(const Order&)>& predicate) {
  const auto visit_attached = [&](auto&& visit) {
    constexpr OrderIndex prefetch_distance = 32;
    for (OrderIndex index = 0; index < orders_.get_end_index(); ++index) {
      if (index + prefetch_distance < orders_.get_end_index()) prefetch_line(&orders_[index + prefetch_distance]);
      Order& order = orders_[index];
      if (order.page != no_index) visit(index, order, get_level_slot(get_key(order)));
    }
  };
  std::vector<bool> is_selected(orders_.get_end_index());
  std::vector<uint16_t> kept_levels(
      pages_.get_end_index());  // For each page, a bit for each level that keeps an order.
  visit_attached([&](OrderIndex index, const Order& order, size_t slot) {
    is_selected[index] = predicate(order);
    if (!is_selected[index]) kept_levels[order.page] |= 1U << slot;
  });
  visit_attached([&](OrderIndex index, Order& order, size_t slot) {
    if (!is_selected[index]) return;
    if ((kept_levels[order.page] >> slot & 1) != 0) return detach(index);
    // The whole level goes, so no neighbor needs new links.
    if (order.previous_in_level == no_index) {
      pages_[order.page].levels[slot] = {};
      release_level(get_book(order), get_key(order), order.page);
    }
    order.page = no_index;
  });
}

void OrderBooks::reduce(OrderIndex index, int64_t size, int64_t filled_size) {
  Order& order = orders_[index];
  order.size -= size;
  order.filled_size = std::min(order.filled_size, INT64_MAX - filled_size) + filled_size;
}

}  // namespace tuvalo::exchange
