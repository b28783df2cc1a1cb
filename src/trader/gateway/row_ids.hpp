// The ids of trades and incomes. They follow from the chain alone, so every journal of an account gives a row the same
// id, whether it reads the row from an update or from the statement. They rise, exceed the counters of releases up to
// 0.4.0, and stay below 2^53 for 2^35 blocks, which is 54 years at the default interval.
#pragma once

#include "protocol/types.hpp"

namespace tuvalo::gateway {

constexpr uint64_t compute_first_note_id(protocol::Height height) { return height.value << 17; }

// For the note at `height` that follows the account's note `previous_note_id`.
constexpr uint64_t compute_note_id(uint64_t previous_note_id, protocol::Height height) {
  return std::max(previous_note_id + 1, compute_first_note_id(height));
}

inline constexpr uint64_t fill_number_id_offset = uint64_t{1} << 52;

constexpr bool is_fill_number_id(uint64_t trade_id) { return trade_id > fill_number_id_offset; }

// `fill_number` is zero before protocol::fill_number_version.
constexpr uint64_t compute_trade_id(uint64_t note_id, uint64_t fill_number) {
  return fill_number != 0 ? fill_number_id_offset + fill_number : note_id;
}

// A note has at most two incomes.
constexpr uint64_t compute_first_income_id(uint64_t note_id) { return 2 * note_id; }

}  // namespace tuvalo::gateway
