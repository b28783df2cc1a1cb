// The inputs and outputs of a state transition, which this library shares with the live one.
#pragma once

#include "block_io/effects.hpp"
#include "frozen/exchange/exchange.hpp"

namespace tuvalo::frozen {

using execution::AccountActivity;
using execution::CarriedEntries;
using execution::Effects;
using execution::EpochCursor;
using execution::OpenedBlock;
using execution::OpenedBlockPtr;
using execution::OpenedOrder;
using execution::OpenedRecord;
using execution::RawOutcome;
using execution::StreamGap;
using execution::TouchedAccount;

}  // namespace tuvalo::frozen
