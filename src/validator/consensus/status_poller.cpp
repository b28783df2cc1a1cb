#include "consensus/status_poller.hpp"

namespace tuvalo::consensus {
namespace {

constexpr Duration transit_allowance = 10ms;
constexpr Duration request_interval = 15ms;

bool is_ahead(const Progress& claimed, const Progress& own) {
  if (claimed.epoch != own.epoch) return claimed.epoch > own.epoch;
  return claimed.round > own.round || claimed.qc_round > own.qc_round ||
         claimed.finalized_height > own.finalized_height;
}

}  // namespace

void StatusPoller::on_progress(Instant now, ValidatorIndex peer, const Progress& claimed, const Progress& own) {
  if (!is_ahead(claimed, own)) return;
  Claim& claim = claims_.try_emplace(peer, Claim{claimed, now}).first->second;
  if (!is_ahead(claim.progress, own)) claim = {claimed, now};
}

std::optional<ValidatorIndex> StatusPoller::take_peer_to_ask(Instant now, const Progress& own) {
  if (now - asked_at_ < request_interval) return std::nullopt;
  while (!claims_.empty()) {
    const auto oldest =
        std::ranges::min_element(claims_, {}, [](const auto& entry) { return entry.second.received_at; });
    const auto [peer, claim] = *oldest;
    if (now - claim.received_at < transit_allowance) break;
    claims_.erase(oldest);
    if (is_ahead(claim.progress, own)) {
      asked_at_ = now;
      return peer;
    }
  }
  return std::nullopt;
}

}  // namespace tuvalo::consensus
