// Internal to this library: follows the chain of validator sets that a node serves, and checks certificates against it.
#pragma once

#include <map>

#include "api/api_client.hpp"
#include "api/market_directory.hpp"
#include "protocol/signature_checker.hpp"

namespace tuvalo::statement {

// Fails if the node's genesis is not that of `expected_chain_id`.
[[nodiscard]] Result<protocol::Genesis> fetch_genesis(api::ApiClient& node,
                                                      const std::optional<protocol::ChainId>& expected_chain_id);

// Applies the market changes up to the certified `tip`. A validator serves none.
[[nodiscard]] Result<> update_markets(api::MarketDirectory& markets, api::ApiClient& node,
                                      const protocol::Hashed<protocol::ResultHeader>& tip);

class ChainReader {
 public:
  ChainReader(api::ApiClient& node, protocol::CommitteePtr trusted) : node_(node), committees_{std::move(trusted)} {}

  // Fetches and verifies the epoch proofs that lead to `epoch`, which must not precede the trusted one.
  [[nodiscard]] Result<protocol::CommitteePtr> get_committee(protocol::Epoch epoch);
  // The height of the result that announced `epoch`, whose blocks all lie above it. Zero if its proof was not fetched.
  protocol::Height get_announcement_height(protocol::Epoch epoch) const;
  // Among the epochs that have been read; the trusted one if there is no such epoch.
  protocol::Epoch find_last_epoch_announced_before(int64_t time_ms) const;
  // Also refuses a result of an epoch that is known to have ended before its height.
  [[nodiscard]] Result<> verify_certificate(const protocol::ResultCertificate& certificate);

 private:
  api::ApiClient& node_;
  std::vector<protocol::CommitteePtr> committees_;
  std::map<protocol::Epoch, protocol::Height> proof_heights_;  // of the header in each fetched epoch's proof
  std::vector<int64_t> proof_times_ms_;  // of the results that announced committees_[1] and later ones
  protocol::SignatureChecker checker_;
};

}  // namespace tuvalo::statement
