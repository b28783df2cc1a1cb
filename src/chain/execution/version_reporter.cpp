#include "execution/version_reporter.hpp"

#include "execution/members.hpp"
#include "protocol/supported_version.hpp"

namespace tuvalo::execution {

using namespace protocol;

constexpr uint64_t report_interval_blocks = 20;

std::optional<Bytes> poll_version_report(const State& state, const crypto::SigningKey& consensus_key) {
  if (state.get_height().value % report_interval_blocks != 0) return std::nullopt;
  const std::optional<ValidatorIndex> index = find_member(*state.get_committee(), consensus_key.get_public_key());
  if (!index) return std::nullopt;
  const Upgrades upgrades = state.get_staking_view().upgrades;
  // A voted version waits for recent reports, because their senders may have stopped or gone back to an older release.
  const ProtocolVersion approved = upgrades.get_approved_version();
  const bool is_awaited = approved > state.get_committee()->get_version() && approved <= get_supported_version();
  if (!is_awaited && upgrades.get_reported_version(*index) == get_supported_version()) return std::nullopt;
  return sign_record(state.get_chain_id(), VersionReport{state.get_height(), get_supported_version()}, consensus_key);
}

}  // namespace tuvalo::execution
