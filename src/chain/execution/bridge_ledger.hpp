// What the chain keeps for the bridge contract: the tree of all withdrawals, the authorizations that the bridge
// processes have yet to store, and the validator sets that the contract may still trust. It needs no block history.
#pragma once

#include <map>

#include "crypto/merkle.hpp"
#include "protocol/records.hpp"
#include "protocol/withdrawal.hpp"

namespace tuvalo::execution {

// The contract's Validator.
struct BridgeMember {
  protocol::PublicKey consensus_key{};
  protocol::PublicKey operator_key{};
  protocol::Stake stake;
  TUVALO_FIELDS(consensus_key, operator_key, stake)
  bool operator==(const BridgeMember&) const = default;
};
// The members with voting stake, ascending by validator index.
using BridgeSet = std::vector<BridgeMember>;
// By first epoch. An epoch that changes no key and no stake has no entry.
using BridgeSets = std::map<protocol::Epoch, BridgeSet>;

inline constexpr size_t max_bridge_page_count = 4096;

// The body of POST /v1/raw/bridge on the operator listener.
struct BridgeRequest {
  uint64_t first_withdrawal_index = 0;
  std::vector<protocol::Deposit> deposits;  // at most max_bridge_page_count
  std::optional<Bytes> report;              // a signed BridgeReport for the validator's lane
  TUVALO_FIELDS(first_withdrawal_index, deposits, report)
};

namespace enum_detail = protocol::enum_detail;
// A deposit is `conflicting` if its id was credited with other contents.
TUVALO_NAMED_ENUM(DepositStatus, uncredited, credited, conflicting)

// The reply to a BridgeRequest.
struct BridgeView {
  protocol::ChainId chain_id{};
  protocol::Height height;
  bool is_current = false;  // If false, the chain may have withdrawals and sets that this view lacks.
  bool is_live = false;     // whether the validator has executed a recent block
  std::optional<protocol::ValidatorIndex> validator_index;  // of the validator that answers, if it is a member
  uint64_t inflow_micro_usd = 0;
  uint64_t withdrawal_count = 0;
  protocol::Hash withdrawal_root{};
  crypto::MerkleAccumulator evicted_withdrawals;  // the leaves whose authorizations only bridge processes have
  // From `first_withdrawal_index`. Empty if that one is evicted.
  std::vector<protocol::WithdrawalAuthorization> withdrawals;
  BridgeSets sets;
  std::map<protocol::ValidatorIndex, protocol::BridgeReport> reports;
  std::vector<DepositStatus> deposit_statuses;
  std::optional<uint64_t> last_deposit_id;         // the highest that is credited
  std::vector<protocol::PublicKey> resigned_keys;  // the consensus keys of validators whose operators asked to leave
  TUVALO_FIELDS(chain_id, height, is_current, is_live, validator_index, inflow_micro_usd, withdrawal_count,
                withdrawal_root, evicted_withdrawals, withdrawals, sets, reports, deposit_statuses, last_deposit_id,
                resigned_keys)
};

// A chain is "connected" from the first block in which a quorum has sent a BridgeReport.
class BridgeLedger {
 public:
  // At this count a connected chain refuses withdrawals, and any other starts an empty tree.
  static constexpr size_t max_retained_withdrawal_count = size_t{1} << 18;
  // Evictions wait for this many, so a bridge that restarts rarely needs its peers.
  static constexpr size_t eviction_count = 4096;
  static constexpr size_t max_unconnected_set_count = 16;
  static constexpr size_t max_url_bytes = 256;
  static constexpr uint64_t min_report_interval_blocks = 20;

  bool is_connected() const { return is_connected_; }
  // Saturates at INT64_MAX, which no contract holds.
  void add_inflow(uint64_t amount_micro_usd);
  void append_withdrawals(std::span<const protocol::WithdrawalAuthorization> authorizations);
  bool is_full() const { return is_connected_ && withdrawals_.size() >= max_retained_withdrawal_count; }
  const crypto::MerkleAccumulator& get_withdrawal_tree() const { return tree_; }

  // Ignores a set that equals the newest.
  void add_set(protocol::Epoch epoch, BridgeSet set);
  // The operator's largest stake in a set that the contract may trust. Zero unless the chain is connected.
  protocol::Stake get_trusted_stake(const protocol::PublicKey& operator_key) const;

  // `height` is that of the block that executes `report`.
  [[nodiscard]] Result<> check_report(protocol::ValidatorIndex validator, const protocol::BridgeReport& report,
                                      protocol::Height height) const;
  // Requires check_report().
  void add_report(const protocol::Committee& committee, protocol::ValidatorIndex validator,
                  const protocol::BridgeReport& report);

  // Sets the fields that this class holds.
  BridgeView make_view(uint64_t first_withdrawal_index) const;

  TUVALO_FIELDS(is_connected_, inflow_micro_usd_, tree_, evicted_, withdrawals_, sets_, reports_)

 private:
  void evict_withdrawals(size_t count);
  // The contract will never pay the leaves so far, which keep their proof files. Requires !is_connected().
  void restart_tree();

  bool is_connected_ = false;
  // What the chain owed when version 4 began, and every deposit since, less the withdrawals of abandoned trees.
  uint64_t inflow_micro_usd_ = 0;
  crypto::MerkleAccumulator tree_;
  crypto::MerkleAccumulator evicted_;
  std::vector<protocol::WithdrawalAuthorization> withdrawals_;  // the leaves after those of `evicted_`
  BridgeSets sets_;
  std::map<protocol::ValidatorIndex, protocol::BridgeReport> reports_;
};

}  // namespace tuvalo::execution
