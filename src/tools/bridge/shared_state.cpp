#include "bridge/shared_state.hpp"

#include <spdlog/spdlog.h>

#include <set>

namespace tuvalo::bridge {

void SharedState::report_outcome(const std::string& activity, const Result<>& outcome) {
  const std::lock_guard lock(mutex);
  if (outcome) {
    if (problems.erase(activity) > 0) spdlog::info("{}: it works again", activity);
    return;
  }
  // A cause may quote an EVM node or a peer.
  std::string cause = outcome.error().message;
  std::ranges::replace_if(cause, [](unsigned char byte) { return byte < ' ' || byte > '~'; }, '?');
  if (std::exchange(problems[activity], cause) != cause) spdlog::warn("{}: {}", activity, cause);
}

Result<Signatures> SharedState::sign_statement(const Statement& statement) {
  std::unique_lock lock(mutex);
  if (!observations.contract) return make_error("this process has not read the contract yet");
  TUVALO_TRY(check_statement(observations, statement));
  const Hash message = compute_message(observations.contract->summary.identity, statement);
  lock.unlock();
  Signatures signatures;
  for (const crypto::SigningKey& key : consensus_keys) signatures[key.get_public_key()] = key.sign(message);
  return signatures;
}

std::vector<std::string> SharedState::list_peer_urls() {
  const std::lock_guard lock(mutex);
  std::set<std::string> urls;
  for (const auto& [validator, reported] : membership.peer_urls) urls.insert({reported.first, reported.second});
  urls.erase(config.public_url);
  return {urls.begin(), urls.end()};
}

}  // namespace tuvalo::bridge
