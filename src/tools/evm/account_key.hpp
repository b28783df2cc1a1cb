// The ECDSA key of an EVM account, and its EIP-1559 transactions.
#pragma once

#include "crypto/secret.hpp"
#include "evm/abi.hpp"
#include "launch/text_file.hpp"

namespace tuvalo::evm {

struct Call {
  std::optional<Address> to;  // absent to create a contract
  Bytes data;
  bool operator==(const Call&) const = default;
};

// It transfers no ether.
struct Transaction {
  uint64_t chain_id = 0;
  uint64_t nonce = 0;
  uint64_t priority_fee_wei = 0;
  uint64_t max_fee_wei = 0;
  uint64_t gas_limit = 0;
  Call call;
};

class AccountKey {
 public:
  [[nodiscard]] static Result<AccountKey> from_secret(const crypto::SecretKey& secret);
  // The file holds 64 hexadecimal digits, as wallets export them. It is refused if other users can access it.
  [[nodiscard]] static Result<AccountKey> read_file(const launch::Path& path);
  // Refuses an existing file.
  [[nodiscard]] Result<> create_file(const launch::Path& path) const;

  const Address& get_address() const { return address_; }
  // Returns the argument of eth_sendRawTransaction.
  Bytes sign_transaction(const Transaction& transaction) const;

 private:
  crypto::SecretKey secret_;
  Address address_{};
};

}  // namespace tuvalo::evm
