#include "node/duplicate_guard.hpp"

namespace tuvalo::node {

// A refused process dials again sooner than this.
constexpr Duration refusal_lifetime = 3s;
// Peers take up to 2 s to notice that a host has lost power, and refuse its successor until then.
constexpr Duration takeover_timeout = 5s;

Result<> DuplicateGuard::on_refusal(Instant now, protocol::ValidatorIndex peer, const protocol::Committee& committee,
                                    bool may_sign) {
  std::erase_if(refusals_, [&](const auto& entry) { return now - entry.second.last_time > refusal_lifetime; });
  refusals_.try_emplace(peer, Refusals{now}).first->second.last_time = now;
  protocol::Stake stake;
  for (const auto& [index, refusals] : refusals_) {
    if (may_sign || refusals.last_time - refusals.first_time >= takeover_timeout) stake += committee.get_stake(index);
  }
  // Faulty validators alone cannot stop a process.
  if (!committee.is_reached(protocol::Threshold::one_honest, stake)) return {};
  return make_error(
      "validators with more than a third of stake are or were connected to another process with this consensus key, so "
      "this "
      "one stops; two processes that sign would be slashed");
}

}  // namespace tuvalo::node
