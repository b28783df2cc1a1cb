// The replicated state and its one transition. Equal blocks give equal effects and an equal encoding on every host.
// Executing a block is open_block(), State::apply(), Settler::settle(); another copy of the State then calls
// follow_block(). A chain of an earlier release runs on the library `frozen` until its first block of a later version.
#pragma once

#include "block_io/effects.hpp"
#include "exchange/exchange.hpp"
#include "execution/bridge_ledger.hpp"
#include "execution/open_block.hpp"
#include "execution/staking_view.hpp"

namespace tuvalo::execution {

class DepositTracker;

// Const functions may run concurrently with each other, but not with apply().
class State {
 public:
  // Only a target for decoding.
  State();
  // The state at height 0. Fails, naming the field, on an invalid genesis.
  [[nodiscard]] static Result<State> create(const protocol::Genesis& genesis);
  State(const State& other);
  State(State&& other) noexcept;
  State& operator=(State other) noexcept;
  ~State();

  // `block` must be the next finalized block, and not an epoch tail.
  // `pool` reads the accounts that have a heartbeat in it.
  Effects apply(const OpenedBlockPtr& block, WorkerPool& pool = get_inline_pool());
  // The same transition, faster because it reports nothing.
  void follow_block(const OpenedBlockPtr& block);

  const protocol::ChainId& get_chain_id() const;
  const EpochCursor& get_cursor() const;
  protocol::Height get_height() const { return get_cursor().height; }
  // Of the last block's epoch.
  const protocol::CommitteePtr& get_committee() const;
  // As in the last BlockResult.
  const std::optional<protocol::EpochInfo>& get_next_epoch() const;
  std::optional<protocol::PendingEpoch> get_pending_epoch() const;

  // Whether the last block has a protocol version of the library `frozen`.
  bool is_frozen() const;

  // Private reads. The first two return nothing for an unregistered account. On a frozen state, each of the first three
  // migrates a copy of the whole state, so a node must not serve them.
  std::optional<protocol::AccountView> get_account_view(const protocol::AccountId& account) const;
  // The view without its open orders.
  std::optional<protocol::AccountView> get_account_summary(const protocol::AccountId& account) const;
  std::vector<std::pair<protocol::ClientOrderId, protocol::ClientOrderId>> list_used_id_runs(
      const protocol::AccountId& account) const;
  // The role in which `key` may use `account` now, and until when. The account's own key may trade for ever, even
  // before the account registers.
  std::optional<protocol::AuthorizedKey> find_authorized_key(const protocol::AccountId& account,
                                                             const protocol::PublicKey& key) const;
  bool is_key_authorized(const protocol::AccountId& account, const protocol::PublicKey& key) const {
    return find_authorized_key(account, key).has_value();
  }
  // Zero for an unregistered account.
  protocol::Height get_latest_update_height(const protocol::AccountId& account) const;
  // Every account that has collateral or was once funded, registered or not. The counts are zero.
  std::vector<AccountActivity> list_funded_accounts() const;
  std::vector<StreamGap> list_stream_gaps() const;
  // See DepositTracker.
  bool is_deposit_credited(uint64_t id) const;
  std::optional<bool> matches_credited(const protocol::Deposit& deposit) const;
  bool has_open_attestation(protocol::ValidatorIndex validator, uint64_t id) const;
  // False if `account` has certainly never been credited a deposit of `amount`.
  bool may_have_deposited(const protocol::AccountId& account, protocol::Money amount) const;
  protocol::Money get_insurance_fund() const;
  protocol::Money get_bad_debt() const;

  // Moves a frozen state to the live rules, as the first block after protocol::last_frozen_version does.
  void migrate();
  // These three require a live state.
  BridgeView get_bridge_view(const BridgeRequest& request) const;
  const DepositTracker& get_deposits() const;
  const exchange::Exchange& get_exchange() const;

  // Public reads.
  std::vector<protocol::MarketView> get_markets() const;
  // The median of each market that a quorum reports on. A paused market's mark does not follow it.
  std::vector<protocol::OraclePrice> compute_oracle_prices() const;
  const protocol::ChainParameters& get_parameters() const;
  StakingView get_staking_view() const;
  // Why an operator request, evidence or a bridge report would be refused in the next block. Other records are always
  // refused: they are not taken from the public.
  [[nodiscard]] Result<> check_public_record(const protocol::SignedRecord& record) const;

  void encode_to(Encoder& encoder) const;
  void decode_from(Decoder& decoder);

 private:
  struct Data;

  Effects run_block(Effects effects);
  State copy_and_migrate() const;

  std::unique_ptr<Data> data_;
};

}  // namespace tuvalo::execution
