// Operators' balances and bonds. Every amount moves between the fields that StakingTotals sums, so stake and fees are
// conserved exactly. A function that fails changes nothing.
#pragma once

#include "execution/bridge_ledger.hpp"
#include "execution/staking_view.hpp"

namespace tuvalo::execution {

// What the staking functions read, and where they report.
struct StakingContext {
  protocol::Height height;
  const protocol::ChainParameters& parameters;
  const protocol::Committee& committee;
  protocol::PublicResult& result;
};

class Staking {
 public:
  // A validator is present for this many blocks after it proposes, votes in a certificate or reports prices.
  static constexpr uint64_t presence_blocks = 60;
  // Jailing never leaves fewer active validators with voting stake.
  static constexpr size_t min_unjailed_count = 4;

  Staking() = default;
  explicit Staking(const protocol::Genesis& genesis);

  const std::map<protocol::AccountId, Operator>& get_operators() const { return operators_; }
  const StakingTotals& get_totals() const { return totals_; }
  const Operator* find_operator(const protocol::PublicKey& key) const;
  bool is_conserved() const;

  void deposit(const protocol::AccountId& id, protocol::Stake amount, StakingContext& context);

  // `key` must name an operator. Each is one request; count_request() follows the ones that succeed.
  [[nodiscard]] static Result<> apply(const protocol::PublicKey& key, const protocol::Join& join,
                                      StakingContext& context);
  [[nodiscard]] Result<> apply(const protocol::PublicKey& key, const protocol::AddStake& add, StakingContext& context);
  [[nodiscard]] Result<> apply(const protocol::PublicKey& key, const protocol::Unbond& unbond, StakingContext& context);
  [[nodiscard]] Result<> apply(const protocol::PublicKey& key, const protocol::Leave& leave, StakingContext& context);
  [[nodiscard]] Result<> apply(const protocol::PublicKey& key, const protocol::UpdateDescriptor& update,
                               StakingContext& context);
  [[nodiscard]] Result<> apply(const protocol::PublicKey& key, const protocol::Unjail& unjail, StakingContext& context);
  [[nodiscard]] Result<> apply(const protocol::PublicKey& key, const protocol::Withdraw& withdraw,
                               StakingContext& context);
  [[nodiscard]] Result<> apply(const protocol::PublicKey& key, const protocol::ProvenJoin& proven,
                               StakingContext& context);
  [[nodiscard]] Result<> apply(const protocol::PublicKey& key, const protocol::ProvenDescriptor& proven,
                               StakingContext& context);
  void count_request(const protocol::PublicKey& key, const protocol::OperatorRequest& request);

  [[nodiscard]] Result<> check_admission(const protocol::PublicKey& key) const;
  // Requires check_admission().
  void admit(const protocol::PublicKey& key, StakingContext& context);
  // Takes slash_bps of the bond and of all unbonding stake, once, and removes the validator for good.
  [[nodiscard]] Result<protocol::Stake> slash(protocol::ValidatorIndex validator, StakingContext& context);
  bool is_slashed(protocol::ValidatorIndex validator) const;

  void mark_seen(protocol::ValidatorIndex validator, protocol::Height height);
  void count_presence(const StakingContext& context);
  void jail_absent_validators(StakingContext& context);
  std::vector<protocol::ValidatorInfo> select_next_validators(const StakingContext& context) const;

  [[nodiscard]] Result<> check_venue(const protocol::SetVenue& proposed) const;
  // Pays the venue its share of `fees`, and shares the rest among the context's committee by stake and presence in its
  // `block_count` blocks. Returns the amount paid, which rounding may leave short of `fees`.
  protocol::Stake pay_fees(protocol::Stake fees, uint64_t block_count, StakingContext& context);
  // Lengthens every unbonding period that has started.
  void delay_releases(uint64_t block_count);
  // Ends the unbonding periods that are over.
  void release_due_stake(StakingContext& context);
  // Starts and ends unbonding periods. The context's committee is the new one. A period starts only once the stake
  // neither votes nor counts in a set that the contract of `bridge` may trust.
  void start_epoch(const protocol::Committee& previous, const BridgeLedger& bridge, StakingContext& context);
  BridgeSet make_bridge_set(std::span<const protocol::ValidatorInfo> validators) const;

  TUVALO_FIELDS(operators_, operator_ids_, totals_, since_format<4>, venue)

  protocol::SetVenue venue;  // It has passed check_venue().

 private:
  Operator& get_operator(const protocol::PublicKey& key) { return operators_.at(crypto::derive_account_id(key)); }
  Operator& get_validator(protocol::ValidatorIndex index) { return operators_.at(operator_ids_.at(index)); }
  const Operator& get_validator(protocol::ValidatorIndex index) const { return operators_.at(operator_ids_.at(index)); }
  Result<> check_descriptor(const Operator& owner, const protocol::ValidatorDescriptor& descriptor) const;
  Result<> check_new_descriptor(const Operator& owner, const protocol::ValidatorDescriptor& descriptor,
                                const protocol::Committee& committee) const;
  Result<> add_candidate(const protocol::PublicKey& key, const protocol::Join& join, StakingContext& context);
  Result<> set_descriptor(const protocol::PublicKey& key, const protocol::ValidatorDescriptor& descriptor,
                          StakingContext& context);

  std::map<protocol::AccountId, Operator> operators_;
  std::vector<protocol::AccountId> operator_ids_;  // by validator index
  StakingTotals totals_;
};

}  // namespace tuvalo::execution
