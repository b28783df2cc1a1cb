#include "execution/parameter_changes.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

struct Field {
  std::string_view key;
  std::variant<uint8_t*, uint32_t*, uint64_t*, int64_t*> value;
  bool is_required = false;  // to list a market
};

std::vector<Field> list_fields(ChainParameters& parameters) {
  return {{"epoch_blocks", &parameters.epoch_blocks},
          {"min_bond_micro_usd", &parameters.min_bond.value},
          {"evidence_window_blocks", &parameters.evidence_window_blocks},
          {"unbonding_blocks", &parameters.unbonding_blocks},
          {"governance_delay_blocks", &parameters.governance_delay_blocks},
          {"jail_after_blocks", &parameters.jail_after_blocks},
          {"slash_bps", &parameters.slash_bps},
          {"fee_payout_unit_micro_usd", &parameters.fee_payout_unit.value},
          {"oracle_report_max_age_ms", &parameters.oracle_report_max_age_ms},
          {"max_unfunded_account_count", &parameters.max_unfunded_account_count}};
}

std::vector<Field> list_fields(MarketParameters& market) {
  return {{"tick_mantissa", &market.tick.mantissa, true},
          {"tick_decimals", &market.tick.scale, true},
          {"lot_mantissa", &market.lot.mantissa, true},
          {"lot_decimals", &market.lot.scale, true},
          {"tick_lot_value_micro_usd", &market.tick_lot_value, true},
          {"min_notional_micro_usd", &market.min_notional.value},
          {"maker_fee_ppm", &market.maker_fee_ppm},
          {"taker_fee_ppm", &market.taker_fee_ppm},
          {"price_band_bps", &market.price_band_bps},
          {"oracle_max_age_ms", &market.oracle_max_age_ms},
          {"impact_notional_micro_usd", &market.impact_notional.value},
          {"max_funding_rate_ppm", &market.max_funding_rate_ppm},
          {"liquidation_slice_notional_micro_usd", &market.liquidation_slice_notional.value},
          {"insurance_budget_micro_usd", &market.insurance_budget.value},
          {"max_open_interest_micro_usd", &market.max_open_interest.value}};
}

ParameterValues read_fields(const std::vector<Field>& fields) {
  ParameterValues values;
  for (const Field& field : fields) {
    values.emplace(field.key, std::visit([](const auto* value) { return static_cast<int64_t>(*value); }, field.value));
  }
  return values;
}

template <class T>
Result<> write_field(T& field, const std::string& key, int64_t value) {
  if (!std::in_range<T>(value)) {
    return make_error("{} is {}, expected {} to {}", key, value, std::numeric_limits<T>::min(),
                      std::numeric_limits<T>::max());
  }
  field = static_cast<T>(value);
  return {};
}

Result<> write_fields(const std::vector<Field>& fields, const ParameterValues& values) {
  for (const auto& entry : values) {
    const auto field = std::ranges::find(fields, entry.first, &Field::key);
    if (field == fields.end()) return make_error("the proposal names an unknown key");
    TUVALO_TRY(std::visit([&](auto* value) { return write_field(*value, entry.first, entry.second); }, field->value));
  }
  return {};
}

}  // namespace

ParameterValues list_values(ChainParameters parameters) { return read_fields(list_fields(parameters)); }
ParameterValues list_values(MarketParameters parameters) { return read_fields(list_fields(parameters)); }

Result<ChainParameters> apply_change(ChainParameters parameters, const ChangeParameters& change) {
  TUVALO_TRY(write_fields(list_fields(parameters), change.values));
  return parameters;
}

Result<MarketParameters> apply_change(const std::optional<MarketParameters>& listed, const ChangeMarket& change) {
  MarketParameters market = listed.value_or(MarketParameters{change.name});
  const std::vector<Field> fields = list_fields(market);
  for (const Field& field : fields) {
    if (listed || !field.is_required || change.values.contains(std::string(field.key))) continue;
    return make_error("no listed market has this name, and a new market needs the key {}", field.key);
  }
  TUVALO_TRY(write_fields(fields, change.values));
  if (change.tiers) market.tiers = *change.tiers;
  if (change.fee_tiers) market.fee_tiers = *change.fee_tiers;
  return market;
}

}  // namespace tuvalo::execution
