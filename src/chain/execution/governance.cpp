#include "execution/governance.hpp"

#include <set>

#include "execution/parameter_changes.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

// No vote can name it, because a resumption has no price.
Proposal make_late_voter_key(MarketId market) { return SetMarketState{market, MarketState::trading, Price(-1)}; }

bool is_late_voter_list(const OpenProposal& entry) {
  const auto* change = std::get_if<SetMarketState>(&entry.proposal);
  return change != nullptr && entry.proposal == make_late_voter_key(change->market);
}

bool is_closure(const OpenProposal& entry, MarketId market) {
  const auto* change = std::get_if<SetMarketState>(&entry.proposal);
  return change != nullptr && change->market == market &&
         (change->state == MarketState::delisted || change->state == MarketState::settled);
}

template <class Change>
bool has_other_value(const Change& first, const Change& second) {
  return std::ranges::any_of(first.values, [&](const auto& entry) {
    const auto other = second.values.find(entry.first);
    return other != second.values.end() && other->second != entry.second;
  });
}

// Whether the proposals set one thing to different values.
bool are_rivals(const Proposal& first, const Proposal& second) {
  // A proposal of version 2 names every key.
  if (const auto* parameters = std::get_if<ChainParameters>(&first))
    return are_rivals(ChangeParameters{list_values(*parameters)}, second);
  if (const auto* market = std::get_if<SetMarket>(&first)) {
    const MarketParameters& parameters = market->parameters;
    return are_rivals(ChangeMarket{parameters.name, list_values(parameters), parameters.tiers}, second);
  }
  if (first.index() != second.index() || first == second) return false;
  if (std::holds_alternative<SetVenue>(first)) return true;
  if (const auto* change = std::get_if<ChangeParameters>(&first))
    return has_other_value(*change, std::get<ChangeParameters>(second));
  if (const auto* change = std::get_if<ChangeMarket>(&first)) {
    const auto& other = std::get<ChangeMarket>(second);
    return change->name == other.name &&
           (has_other_value(*change, other) || (change->tiers && other.tiers && change->tiers != other.tiers) ||
            (change->fee_tiers && other.fee_tiers && change->fee_tiers != other.fee_tiers));
  }
  const auto* change = std::get_if<SetMarketState>(&first);
  if (change == nullptr || change->market != std::get<SetMarketState>(second).market) return false;
  const std::set states{change->state, std::get<SetMarketState>(second).state};
  return states == std::set{MarketState::settled} || states == std::set{MarketState::paused, MarketState::trading};
}

}  // namespace

bool has_quorum(const Committee& committee, const OpenProposal& entry) {
  Stake stake;
  for (const auto& [validator, expiry] : entry.vote_expiries) stake += committee.get_stake(validator);
  return committee.is_reached(Threshold::quorum, stake);
}

Result<bool> Governance::add_vote(const Committee& committee, ValidatorIndex voter, const Proposal& proposal,
                                  Height expiry_height) {
  auto entry = std::ranges::find(open_, proposal, &OpenProposal::proposal);
  if (entry == open_.end()) {
    const auto is_limited = [&](const Proposal& other) {
      const auto* change = std::get_if<SetMarketState>(&other);
      return change == nullptr || change->state == MarketState::settled;
    };
    const auto has_voted = [&](const OpenProposal& other) {
      return is_limited(other.proposal) && other.vote_expiries.contains(voter);
    };
    if (is_limited(proposal) && static_cast<size_t>(std::ranges::count_if(open_, has_voted)) >= max_open_vote_count) {
      return make_error("validator {} has {} open votes and cannot open another proposal", voter, max_open_vote_count);
    }
    entry = open_.insert(open_.end(), {proposal});
  }
  entry->vote_expiries[voter] = expiry_height;
  // close_older_rivals() tells the order of a voter's votes by their expiries.
  for (OpenProposal& newer : std::span(std::next(entry), open_.end())) {
    if (is_late_voter_list(newer) || !are_rivals(newer.proposal, proposal)) continue;
    const auto vote = newer.vote_expiries.find(voter);
    if (vote != newer.vote_expiries.end()) vote->second = std::min(vote->second, expiry_height);
  }
  return has_quorum(committee, *entry);
}

void Governance::remove_void_votes(const Committee& committee, Height height) {
  for (OpenProposal& entry : open_) {
    std::erase_if(entry.vote_expiries, [&](const auto& vote) {
      return vote.second < height || committee.find_validator(vote.first) == nullptr;
    });
  }
  std::erase_if(open_, [](const OpenProposal& entry) { return entry.vote_expiries.empty(); });
}

void Governance::transfer_votes(const Proposal& source, const Proposal& target) {
  const auto source_entry = std::ranges::find(open_, source, &OpenProposal::proposal);
  if (source_entry == open_.end()) return;
  const auto target_entry = std::ranges::find(open_, target, &OpenProposal::proposal);
  if (target_entry == open_.end()) {
    source_entry->proposal = target;
    return;
  }
  target_entry->vote_expiries.merge(source_entry->vote_expiries);
  open_.erase(source_entry);
}

void Governance::close_proposal(const Proposal& proposal) {
  std::erase_if(open_, [&](const OpenProposal& entry) { return entry.proposal == proposal; });
}

void Governance::close_older_rivals(const Proposal& proposal) {
  const auto entry = std::ranges::find(open_, proposal, &OpenProposal::proposal);
  for (auto newer = std::next(entry); newer != open_.end(); ++newer) {
    if (is_late_voter_list(*newer) || !are_rivals(newer->proposal, proposal)) continue;
    std::erase_if(newer->vote_expiries, [&](const auto& vote) {
      const auto correction = entry->vote_expiries.find(vote.first);
      return correction != entry->vote_expiries.end() && correction->second >= vote.second;
    });
  }
  open_.erase(std::remove_if(open_.begin(), entry,
                             [&](const OpenProposal& older) { return are_rivals(older.proposal, proposal); }),
              entry);
}

void Governance::remove_votes(ValidatorIndex voter, const std::function<bool(const OpenProposal&)>& is_selected) {
  for (OpenProposal& entry : open_) {
    if (is_selected(entry)) entry.vote_expiries.erase(voter);
  }
  std::erase_if(open_, [](const OpenProposal& entry) { return entry.vote_expiries.empty(); });
}

void Governance::remove_voter(ValidatorIndex voter) {
  remove_votes(voter, [](const OpenProposal&) { return true; });
}

void Governance::remove_rival_votes(ValidatorIndex voter, const Proposal& proposal) {
  remove_votes(voter, [&](const OpenProposal& entry) {
    return !is_late_voter_list(entry) && are_rivals(entry.proposal, proposal);
  });
}

void Governance::remove_closure_votes(ValidatorIndex voter, MarketId market) {
  remove_votes(voter, [&](const OpenProposal& entry) { return is_closure(entry, market); });
}

bool Governance::has_open_closure(MarketId market) const {
  return std::ranges::any_of(open_, [&](const OpenProposal& entry) { return is_closure(entry, market); });
}

void Governance::expect_late_resume_votes(const Committee& committee, MarketId market, Height expiry_height) {
  OpenProposal late_voters{make_late_voter_key(market)};
  close_proposal(late_voters.proposal);
  const auto passed =
      std::ranges::find(open_, Proposal(SetMarketState{market, MarketState::trading}), &OpenProposal::proposal);
  for (const ValidatorInfo& member : committee.get_validators()) {
    if (!passed->vote_expiries.contains(member.index)) late_voters.vote_expiries[member.index] = expiry_height;
  }
  open_.push_back(std::move(late_voters));
}

bool Governance::take_late_resume_vote(MarketId market, ValidatorIndex voter) {
  const auto late_voters = std::ranges::find(open_, make_late_voter_key(market), &OpenProposal::proposal);
  return late_voters != open_.end() && late_voters->vote_expiries.erase(voter) > 0;
}

std::vector<OpenProposal> Governance::get_open_proposals() const {
  std::vector<OpenProposal> proposals = open_;
  std::erase_if(proposals, is_late_voter_list);
  return proposals;
}

}  // namespace tuvalo::execution
