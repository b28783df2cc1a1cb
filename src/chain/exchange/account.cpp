#include "exchange/account.hpp"

namespace tuvalo::exchange {

void Positions::erase_unused() {
  if (std::erase_if(positions_, std::mem_fn(&Position::is_erasable)) == 0) return;
  markets_.resize(positions_.size());
  std::ranges::transform(positions_, markets_.begin(), &Position::market);
}

void Positions::release_memory() {
  erase_unused();
  if (positions_.capacity() <= 2 * positions_.size() + 2) return;
  positions_.shrink_to_fit();
  markets_.shrink_to_fit();
}

Position& Positions::add(MarketId market) {
  // Unused positions go only when the vector is full: a market maker empties and refills its positions all the time.
  if (positions_.size() == positions_.capacity()) erase_unused();
  const auto index = static_cast<ptrdiff_t>(find_index(market));
  markets_.insert(markets_.begin() + index, market);
  return *positions_.insert(positions_.begin() + index, Position{.market = market});
}

}  // namespace tuvalo::exchange
