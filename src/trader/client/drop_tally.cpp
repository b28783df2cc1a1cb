#include "client/drop_tally.hpp"

#include "protocol/signature_checker.hpp"

namespace tuvalo::client {

using protocol::AccountId;
using protocol::ValidatorIndex;

DropTally::DropTally(protocol::CommitteePtr committee, protocol::Height height, const std::vector<DropQuery>& queries)
    : committee_(std::move(committee)), height_(height) {
  for (const DropQuery& query : queries) undecided_[query.account].delivered_height = query.delivered_height;
}

std::vector<AccountId> DropTally::get_undecided_accounts() const {
  std::vector<AccountId> accounts;
  accounts.reserve(undecided_.size());
  for (const auto& [account, votes] : undecided_) accounts.push_back(account);
  return accounts;
}

protocol::DropRequest DropTally::make_request(uint64_t request_id, ValidatorIndex validator) const {
  protocol::DropRequest request{request_id, committee_->get_epoch(), height_};
  for (const auto& [account, votes] : undecided_) {
    if (!votes.voters.contains(validator)) request.accounts.push_back(account);
  }
  return request;
}

Result<std::vector<DropDecision>> DropTally::add_reply(ValidatorIndex validator, const protocol::DropReply& reply) {
  const protocol::DropStatement& statement = reply.statement;
  std::vector<DropDecision> decisions;
  if (statement.accounts.empty()) return decisions;
  if (statement.epoch != committee_->get_epoch() || statement.height != height_ ||
      statement.update_heights.size() != statement.accounts.size() ||
      std::ranges::max(statement.update_heights) > height_) {
    return make_error("a drop statement does not answer the request for height {}", height_);
  }
  if (!protocol::SignatureChecker().is_valid(*committee_, statement, {validator, reply.signature})) {
    return make_error("a drop statement is not signed by validator {}", validator);
  }
  for (size_t i = 0; i < statement.accounts.size(); ++i) {
    if (const auto decision = add_vote(validator, statement.accounts[i], statement.update_heights[i])) {
      decisions.push_back(*decision);
    }
  }
  return decisions;
}

std::optional<DropDecision> DropTally::add_login_refusal(ValidatorIndex validator, const AccountId& account) {
  return add_vote(validator, account, std::nullopt);
}

std::optional<DropDecision> DropTally::add_vote(ValidatorIndex validator, const AccountId& account,
                                                std::optional<protocol::Height> update_height) {
  const auto found = undecided_.find(account);
  if (found == undecided_.end() || !found->second.voters.insert(validator).second) return std::nullopt;
  Votes& votes = found->second;
  DropDecision decision{account, DropFinding::complete, height_, std::min(votes.delivered_height, height_)};
  if (!update_height) {
    decision.finding = DropFinding::not_authorized;
  } else if (*update_height == protocol::Height(0)) {
    decision.finding = DropFinding::unregistered;
  } else if (*update_height > votes.delivered_height) {
    votes.lowest_gap_height = std::min(votes.lowest_gap_height, *update_height);
    decision = {account, DropFinding::gap, votes.lowest_gap_height};
  }
  protocol::Stake& stake = votes.stakes.at(static_cast<size_t>(decision.finding));
  stake += committee_->get_stake(validator);
  if (!committee_->is_reached(protocol::Threshold::one_honest, stake)) return std::nullopt;
  undecided_.erase(found);
  return decision;
}

}  // namespace tuvalo::client
