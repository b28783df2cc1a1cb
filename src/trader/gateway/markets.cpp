#include "gateway/markets.hpp"

#include <boost/algorithm/string/case_conv.hpp>

namespace tuvalo::gateway {
namespace {

constexpr uint8_t max_decimal_scale = 18;

bool is_usable(const protocol::MarketParameters& market) {
  const auto is_valid_unit = [](protocol::Decimal unit) {
    return unit.mantissa > 0 && unit.scale <= max_decimal_scale;
  };
  return is_valid_unit(market.tick) && is_valid_unit(market.lot) && market.tick_lot_value > 0 &&
         !market.tiers.empty() &&
         std::ranges::none_of(market.tiers, [](const auto& tier) { return tier.initial_margin_bps == 0; });
}

auto get_fixed_fields(const protocol::MarketParameters& market) {
  return std::tie(market.name, market.tick, market.lot, market.tick_lot_value);
}

}  // namespace

Result<MarketsPtr> Markets::create(const std::vector<protocol::MarketView>& views, const Markets* known) {
  const size_t known_count = known != nullptr ? known->markets_.size() : 0;
  if (views.size() < known_count || views.size() > protocol::max_market_count) {
    return make_error("{} markets are listed, expected {} to {}", views.size(), known_count,
                      protocol::max_market_count);
  }
  auto markets = std::make_shared<Markets>();
  for (const protocol::MarketView& view : views) {
    const auto id = static_cast<protocol::MarketId>(markets->markets_.size());
    if (!is_usable(view.parameters) ||
        (id < known_count && get_fixed_fields(view.parameters) != get_fixed_fields(known->markets_[id].parameters))) {
      return make_error("market {} has invalid parameters, or another name, tick or lot than before", id);
    }
    markets->markets_.push_back({view, id});
    markets->ids_by_symbol_.try_emplace(boost::to_upper_copy(view.parameters.name), id);
  }
  return markets;
}

Result<MarketsPtr> Markets::create_from_genesis(const protocol::Genesis& genesis) {
  std::vector<protocol::MarketView> views;
  views.reserve(genesis.markets.size());
  for (const protocol::MarketParameters& parameters : genesis.markets) views.push_back({parameters});
  return create(views, nullptr);
}

const Market& Markets::get_market(protocol::MarketId id) const {
  static const Market placeholder{
      {{.name = "UNLISTED", .tick = {}, .lot = {}, .tick_lot_value = protocol::micro_usd_per_usd}}};
  return id < markets_.size() ? markets_[id] : placeholder;
}

const Market* Markets::find_market(std::string_view symbol) const {
  std::string name(symbol);
  for (char& character : name) character = static_cast<char>(std::toupper(static_cast<unsigned char>(character)));
  const auto found = ids_by_symbol_.find(name);
  return found != ids_by_symbol_.end() ? &markets_[found->second] : nullptr;
}

ApiResult<const Market*> Markets::require_symbol(const Parameters& parameters, std::string_view name) const {
  if (const Market* market = find_market(TUVALO_TRY(parameters.get_text(name)))) return market;
  return make_api_error(ErrorCode::invalid_symbol, "Invalid symbol.");
}

ApiResult<const Market*> Markets::find_symbol(const Parameters& parameters) const {
  return parameters.find("symbol") ? require_symbol(parameters) : nullptr;
}

MarketsPtr Markets::copy_with_stale_marks() const {
  auto copy = std::make_shared<Markets>(*this);
  for (Market& market : copy->markets_) market.status.is_mark_stale = true;
  return copy;
}

}  // namespace tuvalo::gateway
