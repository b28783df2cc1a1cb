#include "block_io/deposit_seal.hpp"

#include "crypto/aead.hpp"

namespace tuvalo::execution {

using namespace protocol;

namespace {

constexpr Money max_deposit{static_cast<int64_t>(max_bond.value)};
constexpr size_t min_padded_deposit_count = 16;

crypto::SecretKey derive_seal_key(const EpochKey& key) {
  return crypto::SecretKey(key.get_secret().compute_prf("deposit-attestation"));
}

}  // namespace

Result<> validate_deposit(const Deposit& deposit) {
  if (deposit.amount.value <= 0 || deposit.amount > max_deposit) {
    return make_error("the amount of deposit {} is outside 1 to {} micro-USD", deposit.id, max_deposit);
  }
  if (deposit.target == DepositTarget::insurance_fund && deposit.account != AccountId{}) {
    return make_error("deposit {} goes to the insurance fund but names an account", deposit.id);
  }
  return {};
}

DepositAttestation seal_deposits(const EpochKey& key, const PublicKey& attester, const std::vector<Deposit>& deposits,
                                 crypto::RandomSource& random, uint64_t sequence) {
  const size_t padded_count = std::bit_ceil(std::max(deposits.size(), min_padded_deposit_count));
  Bytes plaintext = sequence == 0 ? encode(deposits) : encode(deposits, sequence);
  plaintext.resize(plaintext.size() + (padded_count - deposits.size()) * encode(Deposit{}).size());
  return {key.get_epoch(), crypto::seal_bytes(derive_seal_key(key), attester, plaintext, random)};
}

Result<OpenedDeposits> open_deposits(const EpochKey& key, const PublicKey& attester,
                                     const DepositAttestation& attestation) {
  const Bytes plaintext = TUVALO_TRY(crypto::open_bytes(derive_seal_key(key), attester, attestation.sealed_deposits));
  Decoder decoder(plaintext);
  auto deposits = decoder.read<std::vector<Deposit>>();
  if (deposits.size() > max_attestation_deposit_count) decoder.fail("the deposit count exceeds the limit");
  if (!decoder.is_valid()) return make_error("malformed attestation: {}", decoder.get_failure());
  for (const Deposit& deposit : deposits) {
    if (!deposit.is_retraction()) TUVALO_TRY(validate_deposit(deposit));
  }
  // The padding, like the end of the input, reads as zero.
  return OpenedDeposits{std::move(deposits), decoder.read<uint64_t>()};
}

}  // namespace tuvalo::execution
