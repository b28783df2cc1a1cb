#include "client/leader_links.hpp"

namespace tuvalo::client {
namespace {

// PromisePath::automatic turns direct at this rate, and light again after `busy_duration` below it.
constexpr size_t busy_order_count = 20;
constexpr Duration rate_window = 1s;
constexpr Duration busy_duration = 60s;

constexpr Duration poll_interval = 100ms;
constexpr Duration keepalive_interval = 15s;
constexpr Duration first_reopen_delay = 100ms;
constexpr int max_reopen_exponent = 4;

}  // namespace

bool LeaderLinks::is_enabled() const {
  const PromisePath path = context_.options.promise_path;
  return path == PromisePath::direct || (path == PromisePath::automatic && context_.get_now() < busy_end_time_);
}

void LeaderLinks::on_orders_sent(size_t order_count) {
  const Instant now = context_.get_now();
  if (now - window_start_time_ >= rate_window) {
    window_start_time_ = now;
    window_order_count_ = 0;
  }
  window_order_count_ += order_count;
  if (window_order_count_ >= busy_order_count) busy_end_time_ = now + busy_duration;
}

void LeaderLinks::poll(const Link* primary, bool is_busy, Duration connect_timeout) {
  const Instant now = context_.get_now();
  if (now < get_next_deadline()) return;
  if (!is_enabled()) return links_.clear();
  next_poll_time_ = now + poll_interval;
  if (primary == nullptr) return;

  const protocol::CommitteePtr committee = context_.get_verifier().get_latest_committee();
  std::erase_if(links_, [&](const auto& entry) {
    return entry.first == primary->get_validator() || committee->find_validator(entry.first) == nullptr;
  });
  protocol::Stake unreachable_stake;
  for (const protocol::ValidatorInfo& validator : committee->get_validators()) {
    if (validator.index == primary->get_validator()) continue;
    Entry& entry = links_[validator.index];
    if (entry.failure_count > 0) unreachable_stake += committee->get_stake(validator.index);
    if (!entry.link && now >= entry.next_open_time) {
      entry.link = Link::open(context_, listener_, validator, false, connect_timeout * (1 << entry.failure_count));
      entry.probe_time = now;
    }
    if (!entry.link || !entry.link->is_ready()) continue;
    entry.link->log_in_next_accounts(is_busy);
    if (now - entry.probe_time >= keepalive_interval) probe_link(entry);
  }
  is_quorum_unreachable_ = committee->is_reached(protocol::Threshold::quorum, unreachable_stake);
}

void LeaderLinks::set_schedule_source(std::optional<protocol::ValidatorIndex> source) {
  if (std::exchange(schedule_source_, source) == source) return;
  for (const auto& [validator, entry] : links_) {
    if (entry.link && entry.link->is_ready()) entry.link->set_schedule_subscription(validator == source);
  }
}

void LeaderLinks::probe_link(Entry& entry) {
  entry.probe_time = context_.get_now();
  entry.link->send(protocol::StatusRequest{protocol::Height(UINT64_MAX)});
}

void LeaderLinks::probe_links() {
  for (auto& [validator, entry] : links_) {
    if (!entry.link || !entry.link->is_ready()) continue;
    entry.is_live = false;
    probe_link(entry);
  }
}

Link* LeaderLinks::find_link(protocol::ValidatorIndex validator) const {
  const auto found = links_.find(validator);
  return found != links_.end() && found->second.link && found->second.link->is_ready() ? found->second.link.get()
                                                                                       : nullptr;
}

LeaderLinks::Entry* LeaderLinks::find_entry(const Link& link) {
  const auto found = link.get_validator() ? links_.find(*link.get_validator()) : links_.end();
  return found != links_.end() && found->second.link.get() == &link ? &found->second : nullptr;
}

bool LeaderLinks::is_settled() const {
  if (links_.size() + 1 < context_.get_verifier().get_latest_committee()->get_validators().size()) return false;
  return std::ranges::all_of(links_, [](const auto& entry) {
    return entry.second.failure_count > 1 || (entry.second.link && entry.second.link->has_all_logins());
  });
}

void LeaderLinks::on_status(const Link& link, const protocol::Status& status) {
  if (Entry* entry = find_entry(link)) {
    entry->is_live = status.state == protocol::ChainState::live;
    entry->failure_count = 0;
  }
}

void LeaderLinks::on_login_reply(Link& link, bool is_busy) {
  if (find_entry(link) != nullptr) link.log_in_next_accounts(is_busy);
}

LinkPtr LeaderLinks::take_link(protocol::ValidatorIndex validator) {
  return find_link(validator) != nullptr && links_.at(validator).is_live ? links_.extract(validator).mapped().link
                                                                         : nullptr;
}

void LeaderLinks::release(const Link& link) {
  Entry* entry = find_entry(link);
  if (entry == nullptr) return;
  entry->link.reset();
  entry->next_open_time = context_.get_now() + context_.add_jitter(first_reopen_delay * (1 << entry->failure_count));
  entry->failure_count = std::min(entry->failure_count + 1, max_reopen_exponent);
}

}  // namespace tuvalo::client
