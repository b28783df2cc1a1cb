// Targets for types of the canonical codec.
#pragma once

#include "fuzz/mutator.hpp"
#include "fuzz/target.hpp"

namespace tuvalo::fuzz {

// Asserts that an input that decodes is the value's only encoding.
template <class T>
std::optional<T> decode_canonical(ByteView input) {
  Result<T> value = decode<T>(input);
  if (!value) return std::nullopt;
  TUVALO_ASSERT(std::ranges::equal(encode(*value), input));
  return std::move(*value);
}

template <class T>
std::vector<Bytes> make_value_seeds() {
  std::vector<Bytes> seeds;
  for (const Bytes& input : make_random_seeds(600, 8)) {
    Choices choices(input);
    T value{};
    mutate_value(value, choices, 1 + choices.draw(30));
    if (Bytes seed = encode(value); seed.size() < 8192 && decode<T>(seed)) seeds.push_back(std::move(seed));
  }
  return seeds;
}

// `Checker` is called on every part of each decoded value.
template <class T, class Checker = DigestUpdater>
Target make_decoder_target() {
  const auto run_input = [](ByteView input) {
    const Checker checker;
    if (std::optional<T> value = decode_canonical<T>(input)) visit_parts(*value, checker);
  };
  return {run_input, make_value_seeds<T>};
}

}  // namespace tuvalo::fuzz
