#include "client/connector.hpp"

namespace tuvalo::client {

constexpr size_t max_attempt_count = 5;
// When this many attempts have no answer, or one is past its handshake, the cause is more often overload than silence,
// so further ones wait longer.
constexpr size_t prompt_attempt_count = 3;
constexpr int64_t late_attempt_delay_factor = 3;
constexpr int64_t answered_attempt_delay_factor = 8;
// An attempt that times out has wasted both ends' work. Hedging deals with silence, so only an urgent client needs its
// slot.
constexpr int64_t idle_connect_timeout_factor = 4;
constexpr Duration urgent_hedge_delay = 25ms;
constexpr Duration idle_hedge_delay = 250ms;
// When thousands of clients start at once, a short timeout discards their handshakes just before they finish.
constexpr Duration startup_hedge_delay = 3s;
constexpr Duration startup_connect_timeout = 10s;
// Any other starting client gives its first choice this long, and then adds an attempt every `idle_hedge_delay`.
constexpr Duration first_choice_hedge_delay = 1s;
// A connection that lasted this long was no failed attempt.
constexpr Duration stable_connection_age = 1s;
constexpr size_t immediate_retry_count = 8;
// After this many failures in a row, a client that was connected doubts the consensus keys that it knows.
constexpr size_t stale_key_failure_count = 64;
constexpr Duration backlog_retry_delay = 100ms;
constexpr Duration first_retry_delay = 5ms;
constexpr size_t failures_per_doubling = 8;
constexpr size_t max_retry_exponent = 7;

std::vector<protocol::ValidatorInfo> Connector::get_ranked_validators() {
  if (!rank_seed_) rank_seed_ = context_.environment.random.generate_u64();
  const protocol::CommitteePtr committee = context_.get_verifier().get_latest_committee();
  if (!committee) return {};
  std::vector<std::tuple<bool, protocol::Hash, const protocol::ValidatorInfo*>> ranks;
  for (const protocol::ValidatorInfo& validator : committee->get_validators()) {
    ranks.emplace_back(validator.index != context_.options.preferred_validator,
                       crypto::hash_encoded("tuvalo/validator-rank", *rank_seed_, validator.index), &validator);
  }
  std::ranges::sort(ranks);
  std::vector<protocol::ValidatorInfo> validators;
  validators.reserve(ranks.size());
  for (const auto& rank : ranks) validators.push_back(*std::get<2>(rank));
  return validators;
}

Instant Connector::get_next_deadline(bool is_urgent) const {
  return std::max(get_attempt_time(is_urgent), backlog_end_time_);
}

Instant Connector::get_attempt_time(bool is_urgent) const {
  if (primary_) return Instant::max();
  if (attempts_.empty()) return attempt_time_ + retry_delay_;
  const bool has_open_attempt = std::ranges::any_of(attempts_, &Link::has_connected);
  int64_t factor = has_open_attempt ? answered_attempt_delay_factor : 1;
  // Up to a third of the targets may be silent, and may come first.
  if (!has_connected_ && !is_urgent) {
    const protocol::CommitteePtr committee = context_.get_verifier().get_latest_committee();
    const size_t target_count = context_.options.seeds.size() + (committee ? committee->get_validators().size() : 0);
    if (attempts_.size() >= target_count) return Instant::max();
    return attempt_time_ + std::max(next_target_index_ == 1 ? first_choice_hedge_delay : 0s, factor * idle_hedge_delay);
  }
  if (attempts_.size() >= max_attempt_count) return Instant::max();
  if (attempts_.size() >= prompt_attempt_count) factor = std::max(factor, late_attempt_delay_factor);
  const Duration normal_delay = context_.head.has_head() ? idle_hedge_delay : startup_hedge_delay;
  return attempt_time_ + std::max(retry_delay_, factor * (is_urgent ? urgent_hedge_delay : normal_delay));
}

void Connector::set_next_target(protocol::ValidatorIndex validator) {
  const std::vector<protocol::ValidatorInfo> validators = get_ranked_validators();
  next_target_index_ = std::ranges::find(validators, validator, &protocol::ValidatorInfo::index) - validators.begin();
}

void Connector::poll(bool is_urgent, Duration connect_timeout) {
  if (context_.get_now() < get_next_deadline(is_urgent)) return;
  // The attempt would time out in this process's own queue, and its hedges would lengthen that queue.
  if (context_.environment.loop.get_network().has_handshake_backlog()) {
    backlog_end_time_ = context_.get_now() + context_.add_jitter(backlog_retry_delay);
    return;
  }
  if (is_urgent) return open_next_attempt(connect_timeout);
  const Duration min_timeout = context_.head.has_head()
                                   ? idle_connect_timeout_factor * context_.options.timeouts.connect
                                   : startup_connect_timeout;
  open_next_attempt(std::max(connect_timeout, min_timeout));
}

// Seeds follow the validators, for a client whose validator set is too old to reach anyone. A validator whose
// handshake failed serves as a seed too, because its consensus key may have changed.
void Connector::open_next_attempt(Duration connect_timeout) {
  const std::vector<protocol::ValidatorInfo> validators = get_ranked_validators();
  // A seed's status ends every attempt, so it must not overtake one that is past its handshake.
  const bool has_open_attempt = std::ranges::any_of(attempts_, &Link::has_connected);
  std::vector<net::Address> seeds = context_.options.seeds;
  for (const protocol::ValidatorInfo& validator : validators) {
    const auto address = net::parse_address(validator.addresses.client);
    if (address && rejecting_validators_.contains(validator.index) && !has_open_attempt) seeds.push_back(*address);
  }
  const size_t index = next_target_index_ < validators.size() + seeds.size() ? next_target_index_ : 0;
  next_target_index_ = index + 1;
  attempt_time_ = context_.get_now();
  attempts_.push_back(index < validators.size()
                          ? Link::open(context_, listener_, validators[index], true, connect_timeout)
                          : Link::open_seed(context_, listener_, seeds[index - validators.size()], connect_timeout));
}

Link* Connector::promote_link(LeaderLinks& links) {
  if (primary_ || !links.is_enabled() || !attempts_.empty()) return nullptr;
  const std::vector<protocol::ValidatorInfo> validators = get_ranked_validators();
  for (size_t offset = 0; offset < validators.size() && !primary_; ++offset) {
    const size_t index = (next_target_index_ + offset) % validators.size();
    primary_ = links.take_link(validators[index].index);
    if (primary_) next_target_index_ = index + 1;
  }
  if (!primary_) return nullptr;
  retained_link_.reset();
  primary_->subscribe_to_updates();
  return primary_.get();
}

bool Connector::on_status(Link& link) {
  const LinkPtr ready = link.shared_from_this();
  if (std::ranges::find(attempts_, ready) == attempts_.end()) return false;
  attempts_.clear();
  rejecting_validators_.clear();
  if (link.get_validator()) {
    primary_ = ready;
    retained_link_.reset();
    has_connected_ = true;
  } else {
    next_target_index_ = 0;
  }
  return primary_ != nullptr;
}

void Connector::retain_link(LinkPtr link) {
  retained_link_ = std::move(link);
  retained_target_index_ = next_target_index_;
}

bool Connector::try_restore_primary(const Link& link) {
  if (&link != retained_link_.get()) return false;
  primary_ = std::exchange(retained_link_, nullptr);
  next_target_index_ = retained_target_index_;
  attempts_.clear();
  return true;
}

bool Connector::release(Link& link) {
  if (&link == retained_link_.get()) retained_link_.reset();
  const auto rejecting = link.has_connected() || link.has_timed_out() ? std::nullopt : link.get_validator();
  if (&link == primary_.get()) {
    if (context_.get_now() - link.get_ready_time() >= stable_connection_age) failure_count_ = 0;
    primary_.reset();
  } else if (std::erase(attempts_, link.shared_from_this()) == 0) {
    return false;
  }
  ++failure_count_;
  retry_delay_ = {};
  if (failure_count_ > immediate_retry_count) {
    const size_t exponent =
        std::min((failure_count_ - immediate_retry_count) / failures_per_doubling, max_retry_exponent);
    retry_delay_ = context_.add_jitter(first_retry_delay * (int64_t{1} << exponent));
  }
  if (rejecting && (!has_connected_ || failure_count_ >= stale_key_failure_count))
    rejecting_validators_.insert(*rejecting);
  return true;
}

}  // namespace tuvalo::client
