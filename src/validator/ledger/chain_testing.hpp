// A finalized chain with real epochs, accounts and orders, and the result that each of its blocks must give.
#pragma once

#include "execution/settler.hpp"
#include "execution/state.hpp"
#include "protocol/chain_testing.hpp"

namespace tuvalo::ledger {

class TradingChain : public protocol::TestChain {
 public:
  static constexpr size_t validator_count = 4;
  static constexpr size_t trader_count = 8;
  static constexpr uint64_t snapshot_blocks = 60;

  explicit TradingChain(uint64_t epoch_blocks = 100,
                        protocol::ProtocolVersion version = protocol::latest_protocol_version);

  // Trader i acts in every block whose height is a multiple of 2^i. Trader 0 sends `extra_order_count` more.
  void add_block(size_t extra_order_count = 0);

  const protocol::FullBlock& get_block(protocol::Height height) const { return blocks_.at(height.value); }
  const execution::BlockResult& get_result(protocol::Height height) const { return *results_.at(height.value); }
  // Signed by the first `signer_count` validators.
  protocol::ResultCertificate make_certificate(protocol::Height height, size_t signer_count) const;
  protocol::AccountId get_account_id(size_t trader_index) const;
  // Ascending.
  std::vector<protocol::Height> get_update_heights(size_t trader_index) const;

  execution::KeyRing epoch_keys;
  protocol::Height first_trading_height;                 // below it, traders only register
  std::optional<protocol::Height> invalid_order_height;  // the verdict on that block's first envelope rejects it
  std::optional<protocol::Height> late_block_height;     // that block's time is 1 ms later, which changes its hash

 private:
  Bytes make_key_announcement(const protocol::PendingEpoch& pending);
  std::vector<crypto::PlainBundlePtr> make_orders(const protocol::Block& block, size_t extra_order_count);

  protocol::ProtocolVersion version_;
  crypto::SeededRandom random_{1};
  InlinePool pool_;
  std::vector<crypto::TraderKeys> traders_;
  execution::State state_;
  execution::Settler settler_;
  std::vector<protocol::FullBlock> blocks_;
  std::vector<execution::BlockResultPtr> results_;
};

}  // namespace tuvalo::ledger
