// Withdrawal authorizations. The chain publishes only their hashes, in the public result of every
// `withdrawal_batch_blocks`-th height, so a quorum's result certificate signs them and any observer can supply the
// proof for ever. From version 4 the hashes are also the leaves of the tree that the bridge contract pays from.
#pragma once

#include "protocol/action.hpp"

namespace tuvalo::protocol {

// Publishing in batches hides which block, and so which envelope, held a withdrawal.
inline constexpr uint64_t withdrawal_batch_blocks = 40;

// An EVM address fills the last 20 bytes of an ExternalAddress.
using EvmAddress = FixedBytes<20>;

inline ExternalAddress make_external_address(const EvmAddress& address) {
  ExternalAddress destination{};
  std::ranges::copy_backward(address, destination.end());
  return destination;
}

inline EvmAddress get_evm_address(const ExternalAddress& destination) {
  EvmAddress address{};
  std::ranges::copy(std::span(destination).last<sizeof address>(), address.begin());
  return address;
}

// Whether `destination` is an EVM address other than zero. The bridge contract can pay no other.
inline bool is_payable(const ExternalAddress& destination) {
  const EvmAddress address = get_evm_address(destination);
  return address != EvmAddress{} && make_external_address(address) == destination;
}

// Unique. For a trader it is secret until used, and keeps the published hash from being opened by guessing.
using WithdrawalId = FixedBytes<16>;

struct WithdrawalAuthorization {
  static constexpr std::string_view tag = "tuvalo/withdrawal";
  WithdrawalId id{};
  Money amount;
  ExternalAddress destination{};
  TUVALO_FIELDS(id, amount, destination)
  bool operator==(const WithdrawalAuthorization&) const = default;
};

// The height whose public result lists a withdrawal that executed at `height`.
constexpr Height get_withdrawal_publication_height(Height height) {
  return Height((height.value + withdrawal_batch_blocks - 1) / withdrawal_batch_blocks * withdrawal_batch_blocks);
}

}  // namespace tuvalo::protocol
