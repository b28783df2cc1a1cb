// Used and blocked client order ids.
#include "reference/model.hpp"

namespace tuvalo::reference {

using namespace protocol;

namespace {

constexpr ClientOrderId first_hashed_id = uint64_t{1} << 62;

bool is_hashed(ClientOrderId id) { return id / first_hashed_id == 1; }

bool is_used(const Trader& trader, ClientOrderId id) {
  const auto next = trader.used_id_runs.upper_bound(id);
  return next != trader.used_id_runs.begin() && std::prev(next)->second >= id;
}

// Whether `id` lies between the ids of a counter with a step above 1.
bool is_off_counter(const Trader& trader, ClientOrderId id) {
  const auto first = trader.used_id_runs.upper_bound(id);
  uint64_t step = 0;
  auto run = first;
  for (int count = 0; count < 64; ++count, ++run) {
    if (run == trader.used_id_runs.end() || run->first != run->second) return false;
    step = std::gcd(step, run->first - first->first);
  }
  return step <= 65'536 && first->first - id < step && is_used(trader, first->first - step) && !is_used(trader, id);
}

}  // namespace

bool Model::may_be_too_old(AccountIndex account, ClientOrderId id) const {
  const Trader& trader = traders_[account];
  if (find_order(account, id) != nullptr) return false;
  if (is_hashed(id)) return trader.hashed_id_count > 256 || id == first_hashed_id;
  return trader.used_id_runs.size() > 96 && id >= trader.used_id_runs.begin()->first &&
         id <= std::ranges::min(trader.highest_ids) && !is_off_counter(trader, id);
}

Refusal Model::check_id(AccountIndex account, ClientOrderId id) const {
  if (is_used(traders_[account], id) || find_order(account, id) != nullptr || is_id_taken(account, id))
    return TradingRefusal::duplicate_client_order_id;
  if (traders_[account].blocked_at_height.contains(id)) return TradingRefusal::cancelled_before_arrival;
  return std::nullopt;
}

void Model::use_id(AccountIndex account, ClientOrderId id) {
  Trader& trader = traders_[account];
  const auto next = trader.used_id_runs.upper_bound(id);
  if (next != trader.used_id_runs.begin() && std::prev(next)->second + 1 == id) {
    std::prev(next)->second = id;
  } else {
    trader.used_id_runs.emplace_hint(next, id, id);
  }
  if (is_hashed(id)) {
    ++trader.hashed_id_count;
  } else {
    trader.highest_ids[trader.unhashed_id_count++ % trader.highest_ids.size()] =
        std::max(id, std::ranges::max(trader.highest_ids));
  }
}

// A cancel that precedes its order blocks the order's id.
void Model::block_unused_id(AccountIndex account, ClientOrderId id) {
  auto& heights = traders_[account].blocked_at_height;
  if (is_used(traders_[account], id) || is_id_taken(account, id) || bug_ == Bug::no_id_blocking ||
      (heights.size() >= 65'536 && !heights.contains(id)))
    return;
  heights[id] = height_;
  blocked_id_queue_.emplace_back(height_, account, id);
}

void Model::expire_blocked_ids() {
  for (; !blocked_id_queue_.empty() && height_ > std::get<0>(blocked_id_queue_.front()) + 40;
       blocked_id_queue_.pop_front()) {
    const auto& [height, account, id] = blocked_id_queue_.front();
    auto& heights = traders_[account].blocked_at_height;
    if (heights.contains(id) && heights.at(id) == height) heights.erase(id);
  }
}

}  // namespace tuvalo::reference
