// Recomputes what each block must do to each account, from the traders' own actions and the public result.
#pragma once

#include <map>

#include "exchange/exchange.hpp"
#include "load/history.hpp"
#include "protocol/public_result.hpp"

namespace tuvalo::check {

struct ExecutedOrder {
  uint32_t position = 0;  // Among the block's envelopes.
  const load::OrderRecord* order = nullptr;
};

// By trader.
using ExpectedUpdates = std::map<uint32_t, protocol::AccountUpdate>;

class ExchangeReplay {
 public:
  // The exchange of `genesis`, with no account.
  [[nodiscard]] static Result<ExchangeReplay> create(const protocol::Genesis& genesis);

  // `traders` is a permutation in order of registration, which breaks ties in liquidation and deleveraging.
  [[nodiscard]] Result<> add_traders(std::vector<uint32_t> traders, protocol::Money balance);

  // Fills in the outcomes, events and balance of each update, and its previous height if an earlier call returned one.
  // `orders` are ascending by position, and every trader must have been added.
  [[nodiscard]] Result<ExpectedUpdates> apply_block(const protocol::Block& block, const protocol::PublicResult& result,
                                                    std::span<const load::DepositRecord> deposits,
                                                    std::span<const ExecutedOrder> orders);

  uint64_t get_fill_count() const { return fill_count_; }

 private:
  Result<> apply_public_result(const protocol::PublicResult& result);
  void collect_events(ExpectedUpdates& updates);

  exchange::Exchange exchange_;
  std::vector<uint32_t> traders_;                 // By account.
  std::vector<exchange::AccountIndex> accounts_;  // By trader.
  std::vector<protocol::Height> update_heights_;  // By trader.
  size_t collected_event_count_ = 0;
  uint64_t fill_count_ = 0;
};

// Describes the first difference in what apply_block() fills in, or returns nothing.
std::optional<std::string> find_difference(const protocol::AccountUpdate& expected,
                                           const protocol::AccountUpdate& actual);

}  // namespace tuvalo::check
