#include "exchange/order_books.hpp"

namespace tuvalo::exchange {

OrderKeyHash::OrderKeyHash() : seed_(FixedBytesHash{}(FixedBytes<32>{})) {}

void OrderBooks::prefetch_neighbors(const Order& order) const {
  prefetch_line(&pages_[order.page].occupied);
  prefetch_line(&pages_[order.page].levels[get_slot(order)]);
  for (const OrderIndex index :
       {order.previous_in_level, order.next_in_level, order.previous_in_position, order.next_in_position}) {
    prefetch_line(index == no_index ? &order : &orders_[index]);
  }
}

void OrderBooks::insert(const Order& order, OrderIndex& position_list) {
  const OrderIndex index = orders_.add(order);
  const auto [entry, is_new] = books_[order.market][order.side].try_emplace(get_page_key(order));
  if (is_new) entry->second = pages_.add({});
  Page& page = pages_[entry->second];
  page.occupied |= 1U << get_slot(order);
  Level& level = page.levels[get_slot(order)];

  Order& stored = orders_[index];
  stored.page = entry->second;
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

void OrderBooks::remove(OrderIndex index, OrderIndex& position_list) {
  const Order& order = orders_[index];
  Page& page = pages_[order.page];
  Level& level = page.levels[get_slot(order)];
  level.total_size -= order.size;
  (level.first == index ? level.first : orders_[order.previous_in_level].next_in_level) = order.next_in_level;
  (level.last == index ? level.last : orders_[order.next_in_level].previous_in_level) = order.previous_in_level;
  if (level.first == no_index) page.occupied ^= 1U << get_slot(order);
  if (page.occupied == 0) {
    books_[order.market][order.side].erase(get_page_key(order));
    pages_.release(order.page);
  }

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
  pages_[order.page].levels[get_slot(order)].total_size -= size;
}

}  // namespace tuvalo::exchange
