// Holds passed proposals until they take effect. None undoes a newer one or ends a pause.
#pragma once

#include <set>

#include "exchange/exchange.hpp"
#include "protocol/public_result.hpp"

namespace tuvalo::execution {

class ProposalSchedule {
 public:
  // In the order in which they passed.
  const std::vector<protocol::ScheduledProposal>& get_entries() const { return entries_; }

  void add_proposal(const protocol::ScheduledProposal& passed, const exchange::Exchange& exchange);
  // Call it when a quorum has fresh reports for `market`.
  void on_price_reported(protocol::MarketId market, const exchange::Exchange& exchange);
  // In the order in which they apply.
  std::vector<protocol::Proposal> take_due_proposals(protocol::Height height, const exchange::Exchange& exchange);

  // Whether `candidate` asks for anything that is neither in force nor scheduled. Fails if, together with the scheduled
  // proposals, it gives invalid parameters at any height.
  [[nodiscard]] Result<bool> check_effect(const protocol::ScheduledProposal& candidate,
                                          const protocol::ChainParameters& parameters, const protocol::SetVenue& venue,
                                          const exchange::Exchange& exchange) const;
  // What a vote with the file of `proposal` named in version 2, if that differs.
  std::optional<protocol::Proposal> find_version_2_proposal(const protocol::Proposal& proposal,
                                                            const protocol::ChainParameters& parameters,
                                                            const exchange::Exchange& exchange) const;

  // Counts a pause or resumption that has passed but not yet taken effect.
  bool is_paused(protocol::MarketId market, const exchange::Exchange& exchange) const;
  // Whether a delisting or settlement of `market` waits.
  bool has_closure(protocol::MarketId market) const;

  TUVALO_FIELDS(entries_)
  // The markets whose settlement passed before their pause, and waits for its end. State encodes it.
  std::set<protocol::MarketId> suspended_settlements;

 private:
  bool contains_proposal(const protocol::Proposal& proposal) const;
  void add_state_change(protocol::Height effective_height, const protocol::SetMarketState& change,
                        const exchange::Exchange& exchange);

  std::vector<protocol::ScheduledProposal> entries_;
};

std::optional<protocol::MarketParameters> find_listed_market(const exchange::Exchange& exchange,
                                                             const std::string& name);

// The parameters after `proposal`. Each returns nothing if it does not concern them, and fails if they are invalid.
[[nodiscard]] Result<std::optional<protocol::ChainParameters>> compute_chain_parameters(
    const protocol::ChainParameters& current, const protocol::Proposal& proposal);
[[nodiscard]] Result<std::optional<protocol::MarketParameters>> compute_market_parameters(
    const exchange::Exchange& exchange, const protocol::Proposal& proposal);

}  // namespace tuvalo::execution
