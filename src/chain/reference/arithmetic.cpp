#include "reference/arithmetic.hpp"

#include <algorithm>
#include <boost/multiprecision/cpp_int.hpp>

namespace tuvalo::reference {

using Unbounded =
    boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>, boost::multiprecision::et_off>;

struct Integer::Large {
  Unbounded value;
};

void Integer::LargeDeleter::operator()(const Large* large) const { delete large; }

Integer::Integer(__int128 value) : small_(static_cast<int64_t>(std::clamp<__int128>(value, INT64_MIN, INT64_MAX))) {
  if (small_ != value) large_.reset(new Large{value});
}

const Integer::Large* Integer::copy_large(const Integer& value) { return new Large(*value.large_); }

Integer Integer::compute_large(const Integer& left, char operation, const Integer& right) {
  Unbounded value = left.large_ ? left.large_->value : left.small_;
  const Unbounded operand = right.large_ ? right.large_->value : right.small_;
  if (operation == '+') value += operand;
  if (operation == '-') value -= operand;
  if (operation == '*') value *= operand;
  if (operation == '/') value /= operand;
  Integer result = static_cast<int64_t>(std::clamp<Unbounded>(value, INT64_MIN, INT64_MAX));
  if (value != result.small_) result.large_.reset(new Large{std::move(value)});
  return result;
}

}  // namespace tuvalo::reference
