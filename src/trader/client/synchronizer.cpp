#include "client/synchronizer.hpp"

namespace tuvalo::client {

constexpr Duration poll_interval = 20ms;
// The other validators are asked after this long without a new block.
constexpr Duration ask_all_delay = 1s;
constexpr Duration reply_timeout = 3s;
constexpr Duration min_stall_duration = 700ms;

void Synchronizer::start(std::function<void()> on_synchronized) {
  next_handlers_.push_back(std::move(on_synchronized));
  if (!is_busy()) start_next_search();
}

void Synchronizer::start_next_search() {
  handlers_ = std::exchange(next_handlers_, {});
  start_time_ = context_.get_now();
  clear_observations();
}

Instant Synchronizer::get_next_deadline() const { return is_busy() ? poll_time_ + poll_interval : Instant::max(); }

void Synchronizer::poll(Link* primary) {
  const Instant now = context_.get_now();
  if (now < get_next_deadline()) return;
  poll_time_ = now;
  if (primary == nullptr) return;
  const bool is_open_due = links_.empty() ? is_lagging(*primary->get_validator()) || now - start_time_ >= ask_all_delay
                                          : now - open_time_ >= 2 * reply_timeout;
  if (is_open_due) {
    open_time_ = now;
    const protocol::CommitteePtr committee = context_.get_verifier().get_latest_committee();
    for (const protocol::ValidatorInfo& validator : committee->get_validators()) {
      if (LinkPtr& link = links_[validator.index]; !link)
        link = Link::open(context_, *this, validator, false, reply_timeout);
    }
  }
  primary->request_certified_status();
  for (const auto& [validator, link] : links_) {
    if (link && link->is_ready()) link->request_certified_status();
  }
}

void Synchronizer::add_status(const Link& link, const protocol::Status& status) {
  if (!is_busy() || !link.get_validator() || !link.get_status_request_time()) return;
  Observation& observation = observations_[*link.get_validator()];
  const protocol::Height height = status.certificate->header.height;
  const Instant time = *link.get_status_request_time();
  const Instant first_time = observation.height == height ? observation.first_request_time : time;
  // A validator that hears no quorum directly says `stalled` although its height rises.
  const bool is_stalled = status.state != protocol::ChainState::live && time - first_time >= min_stall_duration;
  observation = {height, time, get_age(status), is_stalled, first_time};
}

Result<> Synchronizer::on_message(Link& link, protocol::ValidatorMessage& message) {
  const auto* status = std::get_if<protocol::Status>(&message);
  ChainVerifier& verifier = context_.get_verifier();
  if (status == nullptr || !status->certificate || !verifier.find_committee(status->certificate->header.epoch))
    return {};
  TUVALO_TRY(verifier.verify_certificate(*status->certificate));
  add_status(link, *status);
  return {};
}

void Synchronizer::on_close(Link& link, const Error& /*error*/) { links_[*link.get_validator()].reset(); }

bool Synchronizer::is_lagging(protocol::ValidatorIndex validator) const {
  const auto found = observations_.find(validator);
  return found != observations_.end() && found->second.age > context_.options.timeouts.stall;
}

bool Synchronizer::is_unreachable(protocol::ValidatorIndex validator) const {
  const auto found = links_.find(validator);
  return found != links_.end() &&
         (!found->second || found->second->has_status_request_before(context_.get_now() - reply_timeout));
}

std::optional<Synchronizer::Target> Synchronizer::find_target() const {
  const protocol::CommitteePtr committee = context_.get_verifier().get_latest_committee();
  std::optional<Target> highest;
  protocol::Stake stalled_stake;
  bool may_see_progress = false;
  for (const protocol::ValidatorInfo& validator : committee->get_validators()) {
    const auto found = observations_.find(validator.index);
    const bool is_stalled = found != observations_.end() && found->second.is_stalled;
    if (is_stalled) stalled_stake += committee->get_stake(validator.index);
    may_see_progress = may_see_progress || (!is_stalled && !is_unreachable(validator.index));
    if (found == observations_.end()) continue;
    const Observation& observation = found->second;
    // The age is an upper bound, so this block became final after the start.
    if (observation.request_time - observation.age > start_time_) return Target{observation.height, validator.index};
    if (!highest || observation.height > highest->height) highest = {observation.height, validator.index, true};
  }
  const bool is_halted = committee->is_reached(protocol::Threshold::one_honest, stalled_stake) ||
                         (!may_see_progress && stalled_stake > protocol::Stake(0));
  return is_halted ? highest : std::nullopt;
}

void Synchronizer::finish() {
  links_.clear();
  const std::vector<std::function<void()>> finished = std::exchange(handlers_, {});
  start_next_search();
  for (const auto& handler : finished) handler();
}

}  // namespace tuvalo::client
