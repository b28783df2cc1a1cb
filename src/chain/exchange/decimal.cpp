#include "exchange/decimal.hpp"

#include <fmt/format.h>

#include "exchange/arithmetic.hpp"

namespace tuvalo::exchange {
namespace {

constexpr protocol::Decimal micro_usd{1, 6};

Result<int64_t> parse_multiple(std::string_view text, protocol::Decimal unit, std::string_view quantity,
                               std::string_view unit_name) {
  const bool is_negative = text.starts_with('-');
  const std::string_view digits = text.substr(is_negative ? 1 : 0);
  const std::string_view whole = digits.substr(0, digits.find('.'));
  std::string_view fraction = digits.substr(std::min(whole.size() + 1, digits.size()));
  const auto is_numeric = [](std::string_view part) { return part.find_first_not_of("0123456789") == part.npos; };
  if (whole.size() + fraction.size() == 0 || !is_numeric(whole) || !is_numeric(fraction)) {
    return make_error("{} is not a decimal number", quantity);
  }
  const auto make_grid_error = [&] {
    return make_error("{} {} is not a multiple of the {} {}", quantity, text, unit_name, format_multiple(1, unit));
  };
  fraction = fraction.substr(0, fraction.find_last_not_of('0') + 1);
  if (fraction.size() > unit.scale) return make_grid_error();

  Wide scaled = 0;
  for (const char digit : fmt::format("{}{}{}", whole, fraction, std::string(unit.scale - fraction.size(), '0'))) {
    scaled = 10 * scaled + (digit - '0');
    if (scaled > multiply(INT64_MAX, unit.mantissa)) return make_error("{} {} is too large", quantity, text);
  }
  if (scaled % unit.mantissa != 0) return make_grid_error();
  return static_cast<int64_t>((is_negative ? -scaled : scaled) / unit.mantissa);
}

}  // namespace

Result<protocol::Price> parse_price(std::string_view text, const protocol::MarketParameters& market) {
  return protocol::Price(TUVALO_TRY(parse_multiple(text, market.tick, "price", "tick")));
}

Result<protocol::Size> parse_size(std::string_view text, const protocol::MarketParameters& market) {
  return protocol::Size(TUVALO_TRY(parse_multiple(text, market.lot, "size", "lot")));
}

Result<protocol::Money> parse_money(std::string_view text) {
  return protocol::Money(TUVALO_TRY(parse_multiple(text, micro_usd, "amount", "smallest amount")));
}

Result<int32_t> parse_peg_offset(std::string_view text, const protocol::MarketParameters& market) {
  const int64_t ticks = TUVALO_TRY(parse_price(text, market)).value;
  if (!std::in_range<int32_t>(ticks)) return make_error("{} is more than {} ticks from zero", text, INT32_MAX);
  return static_cast<int32_t>(ticks);
}

std::string format_multiple(int64_t count, protocol::Decimal unit) {
  const Wide scaled = multiply(count, unit.mantissa);
  std::string text = fmt::to_string(scaled < 0 ? -scaled : scaled);
  if (text.size() <= unit.scale) text.insert(0, unit.scale + 1 - text.size(), '0');
  if (unit.scale > 0) text.insert(text.end() - unit.scale, '.');
  if (scaled < 0) text.insert(text.begin(), '-');
  return text;
}

std::string format_price(protocol::Price price, const protocol::MarketParameters& market) {
  return format_multiple(price.value, market.tick);
}

std::string format_size(protocol::Size size, const protocol::MarketParameters& market) {
  return format_multiple(size.value, market.lot);
}

std::string format_money(protocol::Money amount) { return format_multiple(amount.value, micro_usd); }

}  // namespace tuvalo::exchange
