// Applies operators' requests and evidence. They touch only OperatorState, which is small enough to copy, so the check
// of a submitted record is the very code that executes it.
#pragma once

#include "exchange/exchange.hpp"
#include "execution/governance.hpp"
#include "execution/proposal_schedule.hpp"
#include "execution/staking.hpp"

namespace tuvalo::execution {

// The hashes of withdrawal authorizations that wait for the next publication height.
class WithdrawalQueue {
 public:
  static constexpr size_t max_count = 4096;

  bool is_full() const { return is_closed || hashes_.size() >= max_count; }
  void add(const protocol::WithdrawalAuthorization& authorization);
  // From protocol version 3 on, whether a trader's withdrawal may enter. The second half of the queue is for accounts
  // with few entries, and for amounts that double with every 128 entries. With `is_shared_by_amount`,
  // the last 512 of those go to amounts that double from 1 USD on. The queue's last entries are for operators.
  bool has_room_for(exchange::AccountIndex account, protocol::Money amount, bool is_shared_by_amount = true) const;
  // Sorted, so that the order of execution stays hidden.
  std::vector<protocol::Hash> take_hashes();
  // In the order of their hashes. Those that version 3 queued are absent.
  std::vector<protocol::WithdrawalAuthorization> take_authorizations();

  TUVALO_FIELDS(hashes_, since_format<4>, authorizations_, is_closed)

  bool is_closed = false;                                   // BridgeLedger::is_full() at the last publication
  std::map<exchange::AccountIndex, uint32_t> entry_counts;  // Empty before protocol version 3.

 private:
  std::vector<protocol::Hash> hashes_;
  std::vector<protocol::WithdrawalAuthorization> authorizations_;
};

struct OperatorState {
  Staking staking;
  Governance governance;
  ProposalSchedule schedule;
  WithdrawalQueue withdrawals;
  Upgrades upgrades;
  TUVALO_FIELDS(staking, governance, schedule, withdrawals, since_format<2>, upgrades)
};

// A request that fails changes nothing.
[[nodiscard]] Result<> apply_request(OperatorState& state, const protocol::PublicKey& operator_key,
                                     const protocol::OperatorRequest& request, const exchange::Exchange& exchange,
                                     StakingContext& context);

// The authorization that an operator's Withdraw request with this `nonce` yields.
protocol::WithdrawalAuthorization make_operator_withdrawal(const protocol::ChainId& chain_id,
                                                           const protocol::PublicKey& operator_key, uint64_t nonce,
                                                           const protocol::Withdraw& withdraw);

// The id that SetMarket gives `parameters`: that of the market with its name, or the next. Fails if it cannot apply.
[[nodiscard]] Result<protocol::MarketId> resolve_market(const exchange::Exchange& exchange,
                                                        const protocol::MarketParameters& parameters);

// Passes the open proposals whose votes are a quorum of the context's committee, which is new.
void recount_votes(OperatorState& state, const exchange::Exchange& exchange, StakingContext& context);

}  // namespace tuvalo::execution
