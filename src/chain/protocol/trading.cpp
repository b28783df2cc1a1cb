#include "protocol/trading.hpp"

#include <algorithm>

namespace tuvalo::protocol {
namespace {

constexpr FixedBytes<4> open_interest_marker{0xff, 0xff, 0xff, 0xff};
constexpr FixedBytes<4> fee_tiers_marker{0xfe, 0xff, 0xff, 0xff};
constexpr uint8_t all_orders_marker = 2;

// Reads `marker` if it is next, and then `value`, which must not be its default.
template <class T>
void decode_marked_field(Decoder& decoder, const FixedBytes<4>& marker, T& value) {
  value = T();
  if (std::ranges::mismatch(marker, decoder.get_remaining()).in1 != marker.end()) return;
  decoder.read<FixedBytes<4>>();
  decoder.read(value);
  if (value == T()) decoder.fail("an encoded max_open_interest is zero, or an encoded fee_tiers is empty");
}

}  // namespace

void MarketParameters::encode_to(Encoder& encoder) const {
  if (max_open_interest != Money(0)) encoder.write(open_interest_marker, max_open_interest);
  if (!fee_tiers.empty()) encoder.write(fee_tiers_marker, fee_tiers);
  encoder.write(get_fields());
}

void MarketParameters::decode_from(Decoder& decoder) {
  decode_marked_field(decoder, open_interest_marker, max_open_interest);
  decode_marked_field(decoder, fee_tiers_marker, fee_tiers);
  auto fields = get_fields();
  decoder.read(fields);
}

void SetDeadManSwitch::encode_to(Encoder& encoder) const {
  if (scope == DeadManScope::all) encoder.write(all_orders_marker);
  encoder.write(market, timeout_ms);
}

void SetDeadManSwitch::decode_from(Decoder& decoder) {
  const bool has_marker = !decoder.get_remaining().empty() && decoder.get_remaining().front() == all_orders_marker;
  if (has_marker) decoder.read<uint8_t>();
  scope = has_marker ? DeadManScope::all : DeadManScope::except_protective;
  decoder.read(market, timeout_ms);
}

}  // namespace tuvalo::protocol
