#include "exchange/account.hpp"

namespace tuvalo::exchange {

Position& Positions::add(MarketId market) {
  // Unused positions go only when the vector is full: a market maker empties and refills its positions all the time.
  if (positions_.size() == positions_.capacity() &&
      std::erase_if(positions_, std::mem_fn(&Position::is_erasable)) > 0) {
    markets_.resize(positions_.size());
    std::ranges::transform(positions_, markets_.begin(), &Position::market);
  }
  const auto index = static_cast<ptrdiff_t>(find_index(market));
  markets_.insert(markets_.begin() + index, market);
  return *positions_.insert(positions_.begin() + index, Position{.market = market});
}

}  // namespace tuvalo::exchange
