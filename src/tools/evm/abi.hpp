// The Solidity ABI encoding, for the types that the bridge uses.
#pragma once

#include "protocol/withdrawal.hpp"

namespace tuvalo::evm {

using Address = protocol::EvmAddress;
using Word = FixedBytes<32>;

// With the prefix "0x".
std::string format_data(ByteView bytes);
// Takes an optional prefix "0x".
[[nodiscard]] Result<Bytes> parse_data(std::string_view text);
// Checks the EIP-55 checksum of a mixed-case address, and refuses zero.
[[nodiscard]] Result<Address> parse_address(std::string_view text);

struct AbiValue {
  Bytes bytes;
  bool is_dynamic = false;
};

AbiValue encode_uint(uint64_t value);
AbiValue encode_address(const Address& address);
// A bytes1 to bytes32.
AbiValue encode_fixed_bytes(ByteView bytes);
AbiValue encode_string(std::string_view text);
AbiValue encode_tuple(const std::vector<AbiValue>& fields);
AbiValue encode_array(const std::vector<AbiValue>& elements);

// `signature` is like "transfer(address,uint256)". The hash is an event's first topic.
Word hash_signature(std::string_view signature);
Bytes encode_call(std::string_view signature, const std::vector<AbiValue>& arguments = {});

// Reads the 32-byte words of a return value or a log by index. Each function fails past the end of the data.
class AbiReader {
 public:
  explicit AbiReader(ByteView data) : data_(data) {}

  [[nodiscard]] Result<Word> read_word(uint64_t index) const;
  // A larger value reads as UINT64_MAX.
  [[nodiscard]] Result<uint64_t> read_uint(uint64_t index) const;

 private:
  ByteView data_;
};

}  // namespace tuvalo::evm
