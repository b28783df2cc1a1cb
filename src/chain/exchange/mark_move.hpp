// Brings the marks to the reported prices, and applies due funding, without ever letting a group's equity fall below
// zero. So no profit exists that the other side cannot pay, and the insurance fund has nothing to cover.
//
// All marks move together on a straight line, in steps of at most one tick. A group that one of those steps might take
// below zero is closed at the step before it. Steps at which nothing closes are skipped, so a move normally costs one
// change of each mark. Profit at a mark that a pause has frozen pays for no step. docs/trading-rules.md, "How marks
// move", has the rule.
#pragma once

#include "exchange/state.hpp"

namespace tuvalo::exchange {

// Starts or continues a move, within the block's budget.
void move_marks(State& state);

// Recomputes the closing step of each account in `MarkMove::changed_accounts`. Returns the work done.
int64_t check_changed_accounts(State& state);

// Sets `Market::at_report` for each fresh market whose mark differs from its report.
void derive_reported_markets(State& state);

}  // namespace tuvalo::exchange
