#include "observer/upstream_probe.hpp"

#include <boost/json.hpp>

#include "api/api_client.hpp"

namespace tuvalo::observer {
namespace {

constexpr Duration round_interval = 1s;
constexpr Duration request_timeout = 2s;
constexpr Duration max_state_age = 10s;

// Returns null if the request fails.
boost::json::value fetch_json(const std::string& url, const std::string& target) {
  const auto body = api::ApiClient(url, request_timeout).fetch_body(target);
  boost::json::error_code error;
  return boost::json::parse(body ? body->value_or("") : "", error);
}

std::optional<std::map<int64_t, std::string>> fetch_jailed_names(const std::string& url) {
  const boost::json::value staking = fetch_json(url, "/v1/staking");
  boost::json::error_code error;
  const boost::json::value* operators = staking.find_pointer("/operators", error);
  if (operators == nullptr || !operators->is_array()) return std::nullopt;
  std::map<int64_t, std::string> names;
  for (const boost::json::value& entry : operators->get_array()) {
    const boost::json::value* status = entry.find_pointer("/status", error);
    const boost::json::value* index = entry.find_pointer("/index", error);
    const boost::json::value* name = entry.find_pointer("/name", error);
    if (status == nullptr || index == nullptr || name == nullptr) continue;
    if (*status == "jailed" && index->is_int64() && name->is_string())
      names.emplace(index->get_int64(), std::string(name->get_string().subview()));
  }
  return names;
}

std::string fetch_state(const std::string& url) {
  const boost::json::value status = fetch_json(url, "/v1/status");
  boost::json::error_code error;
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
  States round{{states.begin(), states.end()}, {}};
  for (const auto& [url, state] : states) {
    if (auto names = state == "live" || state == "stalled" ? fetch_jailed_names(url) : std::nullopt) {
      round.jailed_names = std::move(*names);
      break;
    }
  }
  const std::lock_guard lock(mutex_);
  states_ = std::move(round);
  round_end_time_ = clock_.get_now();
  is_probing_ = false;
}

}  // namespace tuvalo::observer
