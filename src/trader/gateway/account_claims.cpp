#include "gateway/account_claims.hpp"

namespace tuvalo::gateway {

Result<> AccountClaims::add(const std::string& name, const Credentials& credentials) {
  const Claim claims[] = {
      {"account", *credentials.account}, {"api_key", credentials.api_key}, {"api_secret", credentials.api_secret}};
  for (const Claim& claim : claims) {
    const auto found = names_by_claim_.find(claim);
    if (found != names_by_claim_.end() && found->second != name)
      return make_error("{}.key has the same {}", found->second, claim.first);
  }
  for (const Claim& claim : claims) {
    if (names_by_claim_.emplace(claim, name).second) claims_by_name_.emplace(name, claim);
  }
  return {};
}

void AccountClaims::remove(const std::string& name) {
  const auto [begin, end] = claims_by_name_.equal_range(name);
  for (auto entry = begin; entry != end; ++entry) names_by_claim_.erase(entry->second);
  claims_by_name_.erase(begin, end);
}

}  // namespace tuvalo::gateway
