// Gives each account id, API key and API secret to at most one name of `accounts_directory`.
#pragma once

#include <map>

#include "gateway/config.hpp"

namespace tuvalo::gateway {

// Not thread-safe.
class AccountClaims {
 public:
  // Claims all three values for `name`, or none if another name has one. `credentials.account` must be set.
  [[nodiscard]] Result<> add(const std::string& name, const Credentials& credentials);
  void remove(const std::string& name);

 private:
  using Claim = std::pair<std::string_view, std::string>;  // The field's name, and its value.

  std::map<Claim, std::string> names_by_claim_;
  std::multimap<std::string, Claim> claims_by_name_;
};

}  // namespace tuvalo::gateway
