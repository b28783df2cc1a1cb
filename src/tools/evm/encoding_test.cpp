// The expected values are those of viem, an independent implementation.
#include <gtest/gtest.h>

#include "evm/account_key.hpp"
#include "wallet/keccak.hpp"

namespace tuvalo::evm {
namespace {

template <size_t Size>
FixedBytes<Size> repeat_byte(uint8_t value) {
  FixedBytes<Size> bytes{};
  bytes.fill(value);
  return bytes;
}

TEST(Keccak, PadsAtEachSideOfABlockBoundary) {
  const std::map<size_t, std::string> digests{
      {0, "c5d2460186f7233c927e7db2dcc703c0e500b653ca82273b7bfad8045d85a470"},
      {135, "34367dc248bbd832f4e3e69dfaac2f92638bd0bbd18f2912ba4ef454919cf446"},
      {136, "a6c4d403279fe3e0af03729caada8374b5ca54d8065329a3ebcaeb4b60aa386e"},
      {137, "d869f639c7046b4929fc92a4d988a8b22c55fbadb802c0c66ebcd484f1915f39"}};
  for (const auto& [size, expected] : digests)
    EXPECT_EQ(to_hex(wallet::compute_keccak_256(Bytes(size, 'a'))), expected);
}

TEST(Abi, EncodesNestedDynamicTypes) {
  const AbiValue address = encode_address(repeat_byte<20>(0x22));
  const AbiValue entries = encode_array({encode_tuple({address, encode_array({encode_fixed_bytes(Bytes(16, 0x33))})}),
                                         encode_tuple({address, encode_array({})})});
  const Bytes data =
      encode_call("f(uint64,string,(address,bytes16[])[])", {encode_uint(7), encode_string("abc"), entries});
  EXPECT_EQ(to_hex(crypto::compute_sha256(data)), "394eb8de3a9ffa556a173bc663a67924f7f683169a1aef95d71bcab9784d0fcf");
}

TEST(Abi, SaturatesALargeNumberAndRefusesAMissingWord) {
  const Bytes data(63, 1);
  EXPECT_EQ(AbiReader(data).read_uint(0).value(), UINT64_MAX);
  EXPECT_FALSE(AbiReader(data).read_word(1));
  EXPECT_FALSE(AbiReader(data).read_word(UINT64_MAX));
}

TEST(AccountKey, SignsACallAndADeployment) {
  const AccountKey key = AccountKey::from_secret(crypto::SecretKey(repeat_byte<32>(0x11))).value();
  EXPECT_EQ(format_data(key.get_address()), "0x19e7e376e7c213b7e7e7e46cc70a5dd086daff2a");
  EXPECT_EQ(to_hex(key.sign_transaction({31'337, 0, 127, 128, 21'000, {repeat_byte<20>(0x22), {5}}})),
            "02f865827a69807f81808252089422222222222222222222222222222222222222228005c080a0405d3ad0010907b28a47bc0d8f5b"
            "d67716a24e22b161692c0d8cd340c99a1f6aa02f4b9a0f220d304d3422874b51a3741a21d1cfe5015f70352f7528cbb2f8932b");
  EXPECT_EQ(to_hex(wallet::compute_keccak_256(key.sign_transaction({1, 300, 1, 2, 3, {.data = Bytes(300, 0xab)}}))),
            "1166df69c5bdba2b8952e23bad8ff9618d8026566e1fb97dc036bc33c76c001a");
  EXPECT_FALSE(AccountKey::from_secret({}));
}

}  // namespace
}  // namespace tuvalo::evm
