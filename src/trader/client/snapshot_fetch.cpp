#include "client/snapshot_fetch.hpp"

namespace tuvalo::client {

// Besides two round trips, for the first bytes of the copy.
constexpr Duration reply_timeout = 250ms;

SnapshotFetch::SnapshotFetch(protocol::SnapshotRequest request, std::vector<std::weak_ptr<Link>> holders,
                             const std::set<protocol::ValidatorIndex>& slow_validators)
    : request_(request), holders_(std::move(holders)) {
  std::erase_if(holders_, [](const auto& holder) { return holder.expired(); });
  std::ranges::stable_sort(holders_, {}, [&](const auto& holder) {
    const LinkPtr link = holder.lock();
    return std::pair(slow_validators.contains(*link->get_validator()), link->get_round_trip());
  });
}

bool SnapshotFetch::is_receiving() const {
  return std::ranges::any_of(std::span(holders_).first(asked_count_), [](const auto& holder) {
    const LinkPtr link = holder.lock();
    return link && link->poll_transfer();
  });
}

bool SnapshotFetch::poll(Instant now, std::set<protocol::ValidatorIndex>& slow_validators) {
  if (now < deadline_) return true;
  if (last_asked_) slow_validators.insert(*last_asked_);
  while (asked_count_ < holders_.size()) {
    const LinkPtr link = holders_[asked_count_++].lock();
    if (!link) continue;
    link->send(request_);
    last_asked_ = link->get_validator();
    // A faulty validator can inflate its round trip.
    deadline_ = now + 2 * std::min(link->get_round_trip(), 2 * reply_timeout) + reply_timeout;
    return true;
  }
  return false;
}

void SnapshotFetch::on_failure(const Link& link) {
  if (link.get_validator() == last_asked_) deadline_ = Instant::min();
}

}  // namespace tuvalo::client
