#include "protocol/batch.hpp"

#include "crypto/merkle.hpp"
#include "protocol/limits.hpp"

namespace tuvalo::protocol {

static_assert(max_batch_envelope_count <= UINT16_MAX);
static_assert(max_batch_envelope_count * crypto::envelope_size + max_batch_record_bytes < max_peer_frame_bytes / 2);

LaneTip get_lane_tip(const LaneTips& tips, ValidatorIndex lane) {
  const auto found = std::ranges::lower_bound(tips, lane, {}, &LaneTip::lane);
  return found != tips.end() && found->lane == lane ? *found : LaneTip{lane};
}

void set_lane_tip(LaneTips& tips, const LaneTip& tip) {
  const auto found = std::ranges::lower_bound(tips, tip.lane, {}, &LaneTip::lane);
  if (found != tips.end() && found->lane == tip.lane) {
    *found = tip;
  } else {
    tips.insert(found, tip);
  }
}

std::vector<OrderId> BatchBody::get_order_ids() const {
  std::vector<OrderId> order_ids;
  order_ids.reserve(envelopes.size());
  for (const crypto::Envelope& envelope : envelopes) order_ids.push_back(crypto::get_commitment(envelope));
  return order_ids;
}

size_t BatchBody::get_byte_count() const {
  size_t byte_count = envelopes.size() * crypto::envelope_size;
  for (const Bytes& record : records) byte_count += record.size();
  return byte_count;
}

BodyDigest BatchBody::compute_digest() const {
  const Hash envelope_hash = crypto::compute_sha256(
      {reinterpret_cast<const uint8_t*>(envelopes.data()), envelopes.size() * crypto::envelope_size});
  return {static_cast<uint32_t>(envelopes.size()), crypto::compute_merkle_root(get_order_ids()),
          crypto::hash_encoded("tuvalo/batch-body", envelope_hash, records)};
}

bool Batch::is_includable_in(Epoch block_epoch) const {
  return header.epoch <= block_epoch && block_epoch <= header.epoch + max_batch_age_epochs;
}

bool Batch::has_valid_signature(const Committee& committee) const {
  const ValidatorInfo* owner = committee.find_validator(header.lane);
  return owner != nullptr &&
         crypto::verify_signature(owner->consensus_key,
                                  compute_signing_hash<BatchHeader>(committee.get_chain_id(), header), signature);
}

void Batch::decode_from(Decoder& decoder) {
  decoder.read(header, signature, body);
  const size_t record_bytes = body.get_byte_count() - body.envelopes.size() * crypto::envelope_size;
  if (body.envelopes.size() > max_batch_envelope_count || body.records.size() > max_batch_record_count ||
      record_bytes > max_batch_record_bytes) {
    decoder.fail("a batch exceeds the size limits");
  } else if (header.sequence == 0 || body.compute_digest() != header.body) {
    decoder.fail("a batch does not match its header");
  }
}

}  // namespace tuvalo::protocol
