#include "protocol/trading.hpp"

#include <algorithm>

namespace tuvalo::protocol {
namespace {

constexpr FixedBytes<4> open_interest_marker{0xff, 0xff, 0xff, 0xff};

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

}  // namespace tuvalo::protocol
