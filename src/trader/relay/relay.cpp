#include "relay/relay.hpp"

#include <spdlog/spdlog.h>

#include "api/api_client.hpp"
#include "client/chain_verifier.hpp"
#include "net/system_runtime.hpp"

namespace tuvalo::relay {
namespace {

constexpr Duration poll_interval = 1s;
constexpr Duration request_timeout = 3s;
// An epoch's proof precedes the epoch, and a client may still use the set before the present one.
constexpr uint32_t served_epoch_count = 3;

bool is_validator_address(const client::ChainVerifier& verifier, const std::string& address) {
  const uint32_t latest_epoch = verifier.get_latest_committee()->get_epoch().value;
  for (uint32_t age = 0; age < served_epoch_count && age <= latest_epoch; ++age) {
    for (const auto& validator : verifier.find_committee(protocol::Epoch(latest_epoch - age))->get_validators()) {
      if (validator.addresses.client == address) return true;
    }
  }
  return false;
}

// Returns whether the node had any new proof.
Result<bool> fetch_epoch_proofs(client::ChainVerifier& verifier, const std::string& url) {
  const protocol::Epoch known_epoch = verifier.get_latest_committee()->get_epoch();
  const auto proofs = TUVALO_TRY(api::ApiClient(url, request_timeout).get_epoch_proofs(known_epoch + 1));
  for (const protocol::EpochProof& proof : proofs) TUVALO_TRY(verifier.add_epoch_proof(proof));
  return verifier.get_latest_committee()->get_epoch() > known_epoch;
}

// The nodes take turns, so none can hold the relay at an old set.
std::string choose_node_url(const client::ChainVerifier& verifier, std::vector<std::string> urls, size_t turn) {
  const protocol::CommitteePtr committee = verifier.get_latest_committee();
  for (const auto& validator : committee->get_validators()) urls.push_back("http://" + validator.addresses.http);
  return urls[turn % urls.size()];
}

}  // namespace

Result<> run_relay(const protocol::Genesis& genesis, const Options& options) {
  for (const std::string& url : options.node_urls) TUVALO_TRY(net::parse_url(url));
  const net::SystemRuntime runtime;  // Raises the open-file limit.
  net::ShutdownSignal shutdown;
  const auto verifier = TUVALO_TRY(client::ChainVerifier::create(genesis));
  const auto forwarder = TUVALO_TRY(start_forwarder(options.address, options.limits, [&](const std::string& address) {
    return is_validator_address(*verifier, address);
  }));
  spdlog::info("the relay listens on ws://{}", net::to_string(forwarder->get_address()));
  size_t turn = 0;
  for (bool has_progress = true; !shutdown.wait_for(has_progress ? 0s : poll_interval);) {
    const std::string url = choose_node_url(*verifier, options.node_urls, turn);
    const Result<bool> fetched = fetch_epoch_proofs(*verifier, url);
    if (!fetched) spdlog::warn("cannot read epoch proofs from {}: {}", url, fetched.error().message);
    has_progress = fetched.value_or(false);
    if (!has_progress) ++turn;
  }
  return {};
}

}  // namespace tuvalo::relay
