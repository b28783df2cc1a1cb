#include "protocol/public_result.hpp"

#include "protocol/signature_checker.hpp"

namespace tuvalo::protocol {
namespace {

constexpr uint8_t epoch_start_flag = 1;
constexpr uint8_t market_states_flag = 2;

}  // namespace

void PublicResult::encode_to(Encoder& encoder) const {
  encoder.write(
      static_cast<uint8_t>((is_epoch_start ? epoch_start_flag : 0) | (market_states.empty() ? 0 : market_states_flag)));
  encoder.write(get_fields());
  if (!market_states.empty()) encoder.write(market_states);
}

void PublicResult::decode_from(Decoder& decoder) {
  const auto flags = decoder.read<uint8_t>();
  if (flags > (epoch_start_flag | market_states_flag)) decoder.fail("a public result has an unknown flag");
  is_epoch_start = (flags & epoch_start_flag) != 0;
  auto fields = get_fields();
  decoder.read(fields);
  market_states.clear();
  if ((flags & market_states_flag) == 0) return;
  decoder.read(market_states);
  if (market_states.empty()) decoder.fail("a public result flags an empty list of market states");
}

Result<> verify_withdrawal_proof(CommitteePtr trusted, const WithdrawalProof& proof) {
  const Epoch first_epoch =
      proof.epoch_proofs.empty() ? proof.certificate.header.epoch : proof.epoch_proofs.front().certificate.header.epoch;
  if (first_epoch > trusted->get_epoch()) {
    return make_error("the proof starts from epoch {}, but the verifier knows only epoch {}", first_epoch,
                      trusted->get_epoch());
  }
  SignatureChecker checker;
  for (const EpochProof& step : proof.epoch_proofs) {
    if (step.info.epoch > trusted->get_epoch()) trusted = TUVALO_TRY(verify_epoch_proof(*trusted, step, checker));
  }
  const ResultCertificate& certificate = proof.certificate;
  TUVALO_TRY(checker.check(*trusted, certificate.get_statement(), certificate.signatures, Threshold::quorum));
  for (size_t i = 0; i < proof.headers.size(); ++i) {
    const ResultHeader& next = i + 1 < proof.headers.size() ? proof.headers[i + 1] : certificate.header;
    if (next.previous_root != compute_hash(proof.headers[i]))
      return make_error("header {} is not the one before height {}", i, next.height);
  }
  const ResultHeader& publication = proof.get_publication_header();
  if (compute_hash(proof.public_result) != publication.public_hash) {
    return make_error("the public result does not match the header of height {}", publication.height);
  }
  if (std::ranges::count(proof.public_result.withdrawal_hashes, compute_hash(proof.authorization)) == 0) {
    return make_error("height {} does not authorize this withdrawal", publication.height);
  }
  return {};
}

}  // namespace tuvalo::protocol
