// The inputs and outputs of a state transition, which this library shares with the live one.
#pragma once

#include "block_io/block_result.hpp"
#include "frozen/exchange/exchange.hpp"

namespace tuvalo::frozen {

using execution::AccountActivity;
using execution::AccountUpdates;
using execution::BlockResult;
using execution::DecryptedBatchPtr;
using execution::DecryptedOrder;
using execution::Effects;
using execution::EpochCursor;
using execution::EpochKeyPtr;
using execution::KeyRing;
using execution::OpenedBlock;
using execution::OpenedBlockPtr;
using execution::OpenedOrder;
using execution::OpenedRecord;
using execution::RawOutcome;
using execution::StealthChannels;
using execution::StreamGap;
using execution::TouchedAccount;

}  // namespace tuvalo::frozen
