#include "protocol/records.hpp"

namespace tuvalo::protocol {
namespace {

constexpr uint8_t fee_tiers_marker = 2;

constexpr uint8_t continuation_bit = 0x80;

void write_varint(Encoder& encoder, uint64_t value) {
  for (; value >= continuation_bit; value >>= 7) encoder.write(static_cast<uint8_t>(value | continuation_bit));
  encoder.write(static_cast<uint8_t>(value));
}

// Reads the shortest LEB128 encoding of a value below 2^63.
uint64_t read_varint(Decoder& decoder) {
  uint64_t value = 0;
  for (unsigned shift = 0; shift < 63; shift += 7) {
    const auto byte = decoder.read<uint8_t>();
    value |= static_cast<uint64_t>(byte & ~continuation_bit) << shift;
    if (byte == 0 && shift > 0) break;
    if (byte < continuation_bit) return value;
  }
  decoder.fail("a variable-length integer is too long");
  return 0;
}

Hash compute_record_hash(const ChainId& chain_id, const Record& record) {
  return crypto::hash_encoded("tuvalo/record", chain_id, record);
}

const ValidatorInfo* find_member(const PendingEpoch& pending, ValidatorIndex index) {
  const auto found = std::ranges::find(pending.validators, index, &ValidatorInfo::index);
  return found != pending.validators.end() ? &*found : nullptr;
}

}  // namespace

void OracleReport::encode_to(Encoder& encoder) const {
  encoder.write(time_ms);
  write_varint(encoder, prices.size());
  for (const Price price : prices) write_varint(encoder, price.value);
}

void OracleReport::decode_from(Decoder& decoder) {
  decoder.read(time_ms);
  const uint64_t count = read_varint(decoder);
  if (count > max_market_count) return decoder.fail("an oracle report has more prices than there can be markets");
  prices.resize(count);
  for (Price& price : prices) price = Price(static_cast<int64_t>(read_varint(decoder)));
}

bool is_valid_acknowledgement(const Committee& current, const PendingEpoch& pending,
                              const KeyAcknowledgement& statement, const ValidatorSignature& signature) {
  const ValidatorInfo* incoming = find_member(pending, signature.signer);
  if (incoming == nullptr) return false;
  const Hash message = compute_signing_hash(current.get_chain_id(), statement);
  if (crypto::verify_signature(incoming->consensus_key, message, signature.signature)) return true;
  const ValidatorInfo* member = current.find_validator(signature.signer);
  return member != nullptr && member->consensus_key != incoming->consensus_key &&
         crypto::verify_signature(member->consensus_key, message, signature.signature);
}

bool has_quorum(std::span<const ValidatorInfo> validators, const std::function<bool(ValidatorIndex)>& is_counted) {
  Stake total_stake;
  Stake counted_stake;
  for (const ValidatorInfo& validator : validators) {
    total_stake += validator.stake;
    if (is_counted(validator.index)) counted_stake += validator.stake;
  }
  return 3 * counted_stake.value > 2 * total_stake.value;
}

bool has_pending_quorum(const PendingEpoch& pending, const SignatureSet& signatures) {
  return has_quorum(pending.validators, [&](ValidatorIndex index) {
    return std::ranges::find(signatures, index, &ValidatorSignature::signer) != signatures.end();
  });
}

Hash compute_possession_hash(const std::string& chain_name, const GenesisValidator& validator) {
  return crypto::hash_encoded("tuvalo/launch", chain_name, validator);
}

ProvenDescriptor make_proven_descriptor(const std::string& chain_name, const ValidatorDescriptor& descriptor,
                                        const PublicKey& operator_key, const crypto::SigningKey& consensus_key) {
  return {{descriptor},
          {chain_name, consensus_key.sign(compute_possession_hash(chain_name, {descriptor, operator_key}))}};
}

void ChangeMarket::encode_to(Encoder& encoder) const {
  encoder.write(name, values);
  if (fee_tiers) encoder.write(fee_tiers_marker, *fee_tiers);
  encoder.write(tiers);
}

void ChangeMarket::decode_from(Decoder& decoder) {
  decoder.read(name, values);
  fee_tiers.reset();
  if (!decoder.get_remaining().empty() && decoder.get_remaining().front() == fee_tiers_marker) {
    decoder.read<uint8_t>();
    decoder.read(fee_tiers.emplace());
  }
  decoder.read(tiers);
}

Bytes sign_record(const ChainId& chain_id, const Record& record, const crypto::SigningKey& key) {
  return encode(record, key.get_public_key(), key.sign(compute_record_hash(chain_id, record)));
}

Result<SignedRecord> open_record(const ChainId& chain_id, ByteView bytes) {
  if (bytes.size() > max_record_bytes) {
    return make_error("the record has {} bytes, the limit is {}", bytes.size(), max_record_bytes);
  }
  SignedRecord record = TUVALO_TRY(decode<SignedRecord>(bytes));
  if (!crypto::verify_signature(record.signer, compute_record_hash(chain_id, record.record), record.signature)) {
    return make_error("the record's signature is invalid on this chain");
  }
  return record;
}

}  // namespace tuvalo::protocol
