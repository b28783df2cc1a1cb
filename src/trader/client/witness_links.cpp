#include "client/witness_links.hpp"

namespace tuvalo::client {

using protocol::ValidatorIndex;
using protocol::ValidatorInfo;

constexpr Duration poll_interval = 1s;
constexpr Duration reconnect_delay = 250ms;
// For a link that is unused, and for one that leaves a status request unanswered.
constexpr Duration idle_timeout = 10s;
// Requests move on to other validators by themselves, so a short timeout would only discard slow handshakes.
constexpr int64_t connect_timeout_factor = 6;
constexpr int max_timeout_count = 2;

std::vector<ValidatorInfo> WitnessLinks::get_targets() {
  std::vector<ValidatorInfo> targets = connector_.get_ranked_validators();
  if (const Link* primary = connector_.get_primary()) {
    std::ranges::rotate(targets, std::ranges::find(targets, *primary->get_validator(), &ValidatorInfo::index));
  }
  return targets;
}

Link* WitnessLinks::find_shared_link(ValidatorIndex validator) const {
  Link* primary = connector_.get_primary();
  return primary != nullptr && primary->get_validator() == validator ? primary : leader_links_.find_link(validator);
}

bool WitnessLinks::is_unreachable(ValidatorIndex validator) const {
  if (find_shared_link(validator) != nullptr) return false;
  const auto witness = witnesses_.find(validator);
  return uses_leader_links() || (witness != witnesses_.end() && !witness->second.link);
}

Link* WitnessLinks::find_ready_link(const ValidatorInfo& validator, Duration reply_timeout) {
  if (Link* link = find_shared_link(validator.index); link != nullptr || uses_leader_links()) return link;
  const Instant now = context_.get_now();
  // The primaries of this process's other clients come first.
  if (const auto known = witnesses_.find(validator.index);
      (known == witnesses_.end() || !known->second.link) &&
      context_.environment.loop.get_network().has_handshake_backlog())
    return nullptr;
  const auto [entry, is_new] = witnesses_.try_emplace(validator.index);
  Witness& witness = entry->second;
  if (!witness.link) {
    if (!is_new && now - witness.use_time < reconnect_delay) return nullptr;
    const Duration timeout = (connect_timeout_factor << witness.timeout_count) * reply_timeout;
    witness.link = Link::open(context_, listener_, validator, false, timeout);
  }
  witness.use_time = now;
  return witness.link->is_ready() ? witness.link.get() : nullptr;
}

bool WitnessLinks::is_receiving_from(ValidatorIndex validator) const {
  Link* link = find_shared_link(validator);
  if (const auto witness = witnesses_.find(validator); link == nullptr && witness != witnesses_.end())
    link = witness->second.link.get();
  return link != nullptr && link->is_ready() && link->poll_transfer();
}

// Then an honest validator is among those connecting, and more handshakes would not finish sooner.
bool WitnessLinks::are_handshakes_slow() const {
  const protocol::CommitteePtr committee = context_.get_verifier().get_latest_committee();
  protocol::Stake stake;
  for (const auto& [validator, witness] : witnesses_) {
    if (witness.link && !witness.link->is_ready()) stake += committee->get_stake(validator);
  }
  return committee->is_reached(protocol::Threshold::one_honest, stake);
}

void WitnessLinks::poll() {
  const Instant now = context_.get_now();
  if (now < get_next_deadline() && !uses_leader_links()) return;
  next_poll_time_ = now + poll_interval;
  std::erase_if(witnesses_, [&](const auto& entry) {
    const auto& [link, use_time, timeout_count] = entry.second;
    const bool is_silent = link && link->has_status_request_before(now - idle_timeout) && link->is_ready();
    const bool is_replaced = leader_links_.find_link(entry.first) != nullptr;
    return (is_silent || is_replaced || now - use_time >= idle_timeout) && !is_receiving_from(entry.first);
  });
}

void WitnessLinks::release(const Link& link) {
  const auto found = link.get_validator() ? witnesses_.find(*link.get_validator()) : witnesses_.end();
  if (found == witnesses_.end() || found->second.link.get() != &link) return;
  const int timeout_count = link.has_timed_out() ? std::min(found->second.timeout_count + 1, max_timeout_count) : 0;
  found->second = {nullptr, context_.get_now(), timeout_count};
}

}  // namespace tuvalo::client
