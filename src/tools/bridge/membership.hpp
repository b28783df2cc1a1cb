// What a bridge process needs from its validator to decide on holds and to collect their signatures. It is stored in a
// file, because holds matter most while the validator is down.
#pragma once

#include "bridge/contract_calls.hpp"
#include "launch/text_file.hpp"

namespace tuvalo::bridge {

struct Membership {
  // The first and the latest URL that each validator has reported, so that a stolen key cannot hide a running process.
  std::map<protocol::ValidatorIndex, std::pair<std::string, std::string>> peer_urls;
  // The consensus key of this process's validator, once that has executed its operator's request to leave the set.
  std::optional<protocol::PublicKey> resigned_key;
  TUVALO_FIELDS(peer_urls, resigned_key)
  bool operator==(const Membership&) const = default;
};

bool has_membership_file(const launch::Path& data_directory);
// Returns an empty Membership if `data_directory` has no such file.
[[nodiscard]] Result<Membership> read_membership(const launch::Path& data_directory);
[[nodiscard]] Result<> write_membership(const launch::Path& data_directory, const Membership& membership);

}  // namespace tuvalo::bridge
