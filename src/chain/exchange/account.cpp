#include "exchange/account.hpp"

namespace tuvalo::exchange {
namespace {

// A lambda is inlined, and a pointer to the member is not.
constexpr auto is_erasable = [](const Position& position) { return position.is_erasable(); };

}  // namespace

void Positions::build_keys() {
  if (positions_.size() <= max_searched_count) {
    indexes_.clear();
    markets_ = no_markets;
    std::ranges::transform(positions_, markets_.begin(), &Position::market);
    return;
  }
  indexes_.assign(positions_.back().market + 1, no_position);
  for (size_t index = 0; index < positions_.size(); ++index) indexes_[positions_[index].market] = index;
}

void Positions::release_memory() {
  std::erase_if(positions_, is_erasable);
  build_keys();
  if (positions_.capacity() <= 2 * positions_.size() + 2) return;
  positions_.shrink_to_fit();
  indexes_.shrink_to_fit();
}

Position& Positions::add(MarketId market) {
  // Unused positions go only when the vector is full: a market maker empties and refills its positions all the time.
  if (positions_.size() == positions_.capacity()) std::erase_if(positions_, is_erasable);
  Position& position = *positions_.insert(std::ranges::lower_bound(positions_, market, {}, &Position::market),
                                          Position{.market = market});
  build_keys();
  return position;
}

}  // namespace tuvalo::exchange
