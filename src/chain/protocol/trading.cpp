#include "protocol/trading.hpp"

#include <algorithm>

namespace tuvalo::protocol {
namespace {

constexpr FixedBytes<4> open_interest_marker{0xff, 0xff, 0xff, 0xff};
constexpr uint8_t all_orders_marker = 2;

}  // namespace

void MarketParameters::encode_to(Encoder& encoder) const {
  if (max_open_interest != Money(0)) encoder.write(open_interest_marker, max_open_interest);
  encoder.write(get_fields());
}

void MarketParameters::decode_from(Decoder& decoder) {
  max_open_interest = Money(0);
  if (std::ranges::mismatch(open_interest_marker, decoder.get_remaining()).in1 == open_interest_marker.end()) {
    decoder.read<FixedBytes<4>>();
    decoder.read(max_open_interest);
    if (max_open_interest == Money(0)) decoder.fail("an encoded max_open_interest is zero");
  }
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
