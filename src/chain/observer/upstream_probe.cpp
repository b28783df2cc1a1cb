#include "observer/upstream_probe.hpp"

#include <boost/json.hpp>

#include "api/api_client.hpp"

namespace tuvalo::observer {
namespace {

constexpr Duration round_interval = 1s;
constexpr Duration request_timeout = 2s;
constexpr Duration max_state_age = 10s;

std::string fetch_state(const std::string& url) {
  const auto body = api::ApiClient(url, request_timeout).fetch_body("/v1/status");
  boost::json::error_code error;
  const boost::json::value status = boost::json::parse(body ? body->value_or("") : "", error);
  const boost::json::value* state = status.find_pointer("/state", error);
  return state != nullptr && state->is_string() ? std::string(state->get_string().subview(0, 32)) : "no_reply";
}

}  // namespace

UpstreamProbe::States UpstreamProbe::poll_states() {
  std::unique_lock lock(mutex_);
  const Duration age = clock_.get_now() - round_end_time_;
  States states = age <= max_state_age ? states_ : States();
  const bool starts_round = age >= round_interval && !std::exchange(is_probing_, true);
  lock.unlock();
  if (starts_round) pool_.post([this] { probe_upstreams(); });
  return states;
}

void UpstreamProbe::probe_upstreams() {
  std::vector<std::pair<std::string, std::string>> states(urls_.size());
  pool_.run_for_each(urls_.size(), 1, [&](size_t index) { states[index] = {urls_[index], fetch_state(urls_[index])}; });
  const std::lock_guard lock(mutex_);
  states_ = {states.begin(), states.end()};
  round_end_time_ = clock_.get_now();
  is_probing_ = false;
}

}  // namespace tuvalo::observer
