#include "frozen/exchange/arithmetic.hpp"

#include <boost/multiprecision/cpp_int.hpp>

namespace tuvalo::frozen::exchange {

using boost::multiprecision::int256_t;

Wide scale_down(Wide value, Wide numerator, Wide denominator) {
  if (numerator == denominator) return value;
  const int256_t product = int256_t(value) * numerator;
  return static_cast<Wide>((product < 0 ? product - denominator + 1 : product) / denominator);
}

bool is_product_at_least(Wide a, Wide b, Wide c, Wide d) { return int256_t(a) * b >= int256_t(c) * d; }

}  // namespace tuvalo::frozen::exchange
