// The node's types that the auditor reads. It takes only their fields and their encoding: it computes every hash and
// checks every signature itself.
#pragma once

#include "audit/encoding.hpp"
#include "protocol/account_update.hpp"
#include "protocol/block.hpp"
#include "protocol/genesis.hpp"
#include "protocol/public_result.hpp"

namespace tuvalo::audit {

using crypto::StealthOutput;
using protocol::AccountId;
using protocol::AccountOperation;
using protocol::AccountUpdate;
using protocol::ActionRefusal;
using protocol::Batch;
using protocol::BatchHeader;
using protocol::Block;
using protocol::CancelOrder;
using protocol::DepositEvent;
using protocol::EpochProof;
using protocol::FillEvent;
using protocol::FillType;
using protocol::FullBlock;
using protocol::Genesis;
using protocol::Hash;
using protocol::LaneTip;
using protocol::MarketId;
using protocol::MarketParameters;
using protocol::Money;
using protocol::OrderAcceptedEvent;
using protocol::OrderOutcome;
using protocol::PlaceOrder;
using protocol::PositionUpdate;
using protocol::PublicResult;
using protocol::QuorumCertificate;
using protocol::Refusal;
using protocol::ResultCertificate;
using protocol::ResultHeader;
using protocol::Signature;
using protocol::Size;
using protocol::StreamPosition;
using protocol::TradingAction;
using protocol::TradingEvent;
using protocol::TradingRefusal;
using protocol::ValidatorInfo;
using protocol::ValidatorSignature;
using protocol::Withdraw;

using Height = uint64_t;
using TraderIndex = uint32_t;

// An action executes in a block of height h with h <= expiry height <= h + this.
inline constexpr Height max_expiry_blocks = 40;

// An element of /v1/raw/results.
struct PublishedResult {
  Block block;
  ResultCertificate certificate;
  PublicResult public_result;
  std::vector<StealthOutput> outputs;
  TUVALO_FIELDS(block, certificate, public_result, outputs)

  Height get_height() const { return block.height.value; }
};

}  // namespace tuvalo::audit
