#include "wallet/external_address.hpp"

#include <algorithm>

#include "protocol/withdrawal.hpp"
#include "wallet/keccak.hpp"

namespace tuvalo::wallet {
namespace {

constexpr size_t ethereum_address_bytes = 20;

bool is_upper_case(char digit) { return digit >= 'A' && digit <= 'F'; }
bool is_lower_case(char digit) { return digit >= 'a' && digit <= 'f'; }

// A letter is in upper case if its digit in the hash of the lower-case address is 8 or more.
bool has_valid_checksum(std::string_view digits, ByteView address) {
  if (std::ranges::none_of(digits, is_upper_case) || std::ranges::none_of(digits, is_lower_case)) return true;
  const std::string hash_digits = to_hex(compute_keccak_256(to_bytes(to_hex(address))));
  for (size_t index = 0; index < digits.size(); ++index) {
    if (hash_digits[index] >= '8' ? is_lower_case(digits[index]) : is_upper_case(digits[index])) return false;
  }
  return true;
}

}  // namespace

Result<protocol::ExternalAddress> parse_external_address(std::string_view text) {
  if (text.starts_with("0x") || text.starts_with("0X")) text.remove_prefix(2);
  const Bytes bytes = TUVALO_TRY(parse_hex(text));
  protocol::ExternalAddress address{};
  if (bytes.size() != ethereum_address_bytes && bytes.size() != address.size()) {
    return make_error("the address has {} bytes, expected {} or {}", bytes.size(), ethereum_address_bytes,
                      address.size());
  }
  if (bytes.size() == ethereum_address_bytes && !has_valid_checksum(text, bytes)) {
    return make_error("the address fails its EIP-55 checksum, so a digit or its letter case is wrong");
  }
  std::ranges::copy_backward(bytes, address.end());
  if (address == protocol::ExternalAddress{}) return make_error("the zero address cannot receive a withdrawal");
  if (!protocol::is_payable(address))
    return make_error("the first 12 of the address's 32 bytes are not zero, so the bridge contract cannot pay it");
  return address;
}

}  // namespace tuvalo::wallet
