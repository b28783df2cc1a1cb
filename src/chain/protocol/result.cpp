#include "protocol/result.hpp"

#include "protocol/signature_checker.hpp"

namespace tuvalo::protocol {
namespace {

constexpr uint8_t next_epoch_flag = 1;
constexpr uint8_t state_roots_flag = 2;

auto get_required_fields(auto& header) {
  return std::tie(header.epoch, header.height, header.block_hash, header.time_ms, header.previous_root,
                  header.history_root, header.order_count, header.verdict_hash, header.update_root, header.output_count,
                  header.output_root, header.public_hash);
}

}  // namespace

void ResultHeader::encode_to(Encoder& encoder) const {
  const uint8_t flags = (next_epoch_hash ? next_epoch_flag : 0) | (state_roots ? state_roots_flag : 0);
  encoder.write(get_required_fields(*this), flags);
  if (next_epoch_hash) encoder.write(*next_epoch_hash);
  if (state_roots) encoder.write(*state_roots);
}

void ResultHeader::decode_from(Decoder& decoder) {
  *this = {};
  auto fields = get_required_fields(*this);
  decoder.read(fields);
  const auto flags = decoder.read<uint8_t>();
  if (flags > (next_epoch_flag | state_roots_flag)) return decoder.fail("a result header has an unknown flag");
  if ((flags & next_epoch_flag) != 0) next_epoch_hash = decoder.read<Hash>();
  if ((flags & state_roots_flag) != 0) state_roots = decoder.read<StateRoots>();
}

Result<CommitteePtr> verify_epoch_proof(const Committee& committee, const EpochProof& proof,
                                        SignatureChecker& checker) {
  const ResultCertificate& certificate = proof.certificate;
  if (proof.info.epoch != committee.get_epoch() + 1 || certificate.header.next_epoch_hash != compute_hash(proof.info)) {
    return make_error("the certificate does not announce the epoch after {}", committee.get_epoch());
  }
  TUVALO_TRY(checker.check(committee, certificate.get_statement(), certificate.signatures, Threshold::quorum));
  return Committee::create(committee.get_chain_id(), proof.info);
}

}  // namespace tuvalo::protocol
