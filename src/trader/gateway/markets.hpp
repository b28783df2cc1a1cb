// The chain's markets by id and by symbol. Immutable, so threads share it freely.
#pragma once

#include <map>

#include "gateway/parameters.hpp"

namespace tuvalo::gateway {

struct Market : protocol::MarketView {
  protocol::MarketId id = 0;
};

class Markets {
 public:
  // `views` is one validator's word. It fails if a name, tick or lot differs from `known`, since those never change.
  [[nodiscard]] static Result<std::shared_ptr<const Markets>> create(const std::vector<protocol::MarketView>& views,
                                                                     const Markets* known);
  [[nodiscard]] static Result<std::shared_ptr<const Markets>> create_from_genesis(const protocol::Genesis& genesis);

  std::shared_ptr<const Markets> copy_with_stale_marks() const;

  const std::vector<Market>& get_all() const { return markets_; }
  bool has_market(protocol::MarketId id) const { return id < markets_.size(); }
  // A market that was listed since the last refresh gets a placeholder, in ticks and lots.
  const Market& get_market(protocol::MarketId id) const;

  // Null for an unknown `symbol`, which matches in any letter case.
  const Market* find_market(std::string_view symbol) const;
  // Both read a parameter that holds a symbol. The second returns null if `symbol` is absent.
  [[nodiscard]] ApiResult<const Market*> require_symbol(const Parameters& parameters,
                                                        std::string_view name = "symbol") const;
  [[nodiscard]] ApiResult<const Market*> find_symbol(const Parameters& parameters) const;

 private:
  std::vector<Market> markets_;
  std::map<std::string, protocol::MarketId> ids_by_symbol_;
};
using MarketsPtr = std::shared_ptr<const Markets>;

}  // namespace tuvalo::gateway
