// An account's id, and the text form in which people see and type it: bech32m (BIP-350) with the prefix "tuvalo". Its
// checksum detects any four wrong characters, so a typing error cannot send a deposit to an account that nobody owns.
#pragma once

#include "util/bytes.hpp"
#include "util/result.hpp"

namespace tuvalo::crypto {

using AccountId = FixedBytes<16>;

std::string format_account_id(const AccountId& id);
// Accepts lower case or upper case, but no mixture.
[[nodiscard]] Result<AccountId> parse_account_id(std::string_view text);

}  // namespace tuvalo::crypto
