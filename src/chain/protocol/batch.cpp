#include "protocol/batch.hpp"

#include "crypto/merkle.hpp"
#include "protocol/limits.hpp"

namespace tuvalo::protocol {

namespace {

static_assert(max_batch_order_count <= UINT16_MAX);
static_assert(max_batch_order_count * sizeof(crypto::MaskedEnvelope) + max_batch_record_bytes <
              max_peer_frame_bytes / 2);

constexpr uint32_t single_orders_marker = UINT32_MAX;
constexpr uint32_t bundles_marker = UINT32_MAX - 1;

size_t count_record_bytes(const std::vector<Bytes>& records) {
  size_t byte_count = 0;
  for (const Bytes& record : records) byte_count += record.size();
  return byte_count;
}

Hash compute_witness_hash(const std::vector<crypto::SealedWitness>& witnesses) {
  return crypto::compute_tagged_hash("tuvalo/batch-witnesses", view_bytes(witnesses));
}

Hash compute_entry_hash(const BatchBody& body) {
  const crypto::SealedEntries& sealed = body.orders.entries;
  return crypto::hash_encoded(sealed.has_bundles ? "tuvalo/batch-bundles" : "tuvalo/batch-entries", sealed.key_epoch,
                              sealed.nonce, crypto::compute_sha256(view_bytes(sealed.entries)), body.records);
}

bool matches_digest(const BatchBody& body, const BodyDigest& digest) {
  if (!body.has_entries()) return body.compute_digest() == digest;
  return body.get_order_count() == digest.order_count && compute_entry_hash(body) == digest.content_hash;
}

void check_batch(const Batch& batch, Decoder& decoder) {
  const auto& [header, signature, body] = batch;
  if (body.get_order_count() > max_batch_order_count || body.records.size() > max_batch_record_count ||
      count_record_bytes(body.records) > max_batch_record_bytes) {
    decoder.fail("a batch exceeds the size limits");
  } else if (header.sequence == 0 || !matches_digest(body, header.body)) {
    decoder.fail("a batch does not match its header");
  }
}

// The count is checked first, because an empty record takes six times the memory of its encoding.
void read_records(Decoder& decoder, std::vector<Bytes>& records) {
  if (Decoder(decoder.get_remaining()).read<uint32_t>() > max_batch_record_count)
    return decoder.fail("a batch exceeds the size limits");
  decoder.read(records);
}

// Reads a layout and the bytes that `pad_items` expands with it.
template <class Item>
std::vector<Item> read_unpadded(Decoder& decoder, crypto::PaddingLayoutPtr& layout,
                                std::optional<std::vector<Item>> (*pad_items)(const crypto::PaddingLayout&, ByteView)) {
  layout = std::make_shared<const crypto::PaddingLayout>(decoder.read<crypto::PaddingLayout>());
  const auto stripped = decoder.read<Bytes>();
  const bool is_within_limits = !layout->slot_counts.empty() && layout->count_slots() <= max_batch_order_count;
  auto items = is_within_limits ? pad_items(*layout, stripped) : std::nullopt;
  if (!items) decoder.fail("a batch's bytes do not match the slot counts of its bundles");
  return std::move(items).value_or(std::vector<Item>());
}

}  // namespace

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

size_t BatchBody::get_byte_count() const {
  return view_bytes(orders.entries.entries).size() + view_bytes(envelopes).size() + count_record_bytes(records);
}

size_t BatchBody::get_unpadded_byte_count() const {
  const crypto::PaddingLayoutPtr& layout = orders.entries.layout;
  return layout ? crypto::count_stripped_entry_bytes(*layout) + count_record_bytes(records) : get_byte_count();
}

std::pair<crypto::ProofStatement, crypto::Proof> BatchBody::get_public_proof(size_t index) const {
  if (!envelopes.empty()) return {crypto::make_proof_statement(envelopes[index]), crypto::get_proof(envelopes[index])};
  const auto witness = std::bit_cast<crypto::Witness>(orders.witnesses.at(index));
  return {{witness.commitment}, witness.proof};
}

Witnesses::Witnesses(std::vector<crypto::SealedWitness> sealed)
    : items(std::move(sealed)), hash(compute_witness_hash(items)) {}

Witnesses Witnesses::strip_commitments(crypto::PaddingLayoutPtr batch_layout) const {
  Witnesses stripped = *this;
  stripped.hash.reset();
  stripped.layout = std::move(batch_layout);
  return stripped;
}

void Witnesses::encode_to(Encoder& encoder) const {
  encoder.write(hash.has_value());
  if (hash) return encoder.write(items);
  encoder.write(layout, crypto::strip_padding(*layout, items));
}

void Witnesses::decode_from(Decoder& decoder) {
  if (decoder.read<bool>()) {
    *this = Witnesses(decoder.read<std::vector<crypto::SealedWitness>>());
    return;
  }
  hash.reset();
  items = read_unpadded(decoder, layout, crypto::pad_witnesses);
}

BodyDigest BatchBody::compute_digest() const {
  const auto order_count = static_cast<uint32_t>(get_order_count());
  if (has_entries()) return {order_count, compute_witness_hash(orders.witnesses), compute_entry_hash(*this)};
  std::vector<OrderId> order_ids(order_count);
  for (size_t i = 0; i < order_count; ++i) order_ids[i] = crypto::make_proof_statement(envelopes[i]).commitment;
  return {order_count, crypto::compute_merkle_root(order_ids),
          crypto::hash_encoded("tuvalo/batch-body", crypto::compute_sha256(view_bytes(envelopes)), records)};
}

void BatchBody::encode_to(Encoder& encoder) const {
  if (!has_entries()) return encoder.write(envelopes, records);
  encoder.write(orders.entries.has_bundles ? bundles_marker : single_orders_marker, orders.entries, records);
}

void BatchBody::decode_from(Decoder& decoder) {
  *this = {};
  const auto marker = Decoder(decoder.get_remaining()).read<uint32_t>();
  if (marker != single_orders_marker && marker != bundles_marker) {
    decoder.read(envelopes);
    return read_records(decoder, records);
  }
  orders.entries.has_bundles = decoder.read<uint32_t>() == bundles_marker;
  decoder.read(orders.entries);
  read_records(decoder, records);
  if (!has_entries()) decoder.fail("a batch announces entries and has none");
}

bool Batch::is_includable_in(const Committee& committee) const {
  if (!body.envelopes.empty() && committee.get_version() > first_protocol_version) return false;
  return header.epoch <= committee.get_epoch() && committee.get_epoch() <= header.epoch + max_batch_age_epochs;
}

bool Batch::has_valid_signature(const Committee& committee) const {
  const ValidatorInfo* owner = committee.find_validator(header.lane);
  return owner != nullptr &&
         crypto::verify_signature(owner->consensus_key,
                                  compute_signing_hash<BatchHeader>(committee.get_chain_id(), header), signature);
}

void Batch::decode_from(Decoder& decoder) {
  decoder.read(header, signature, body);
  check_batch(*this, decoder);
}

void UnpaddedBatch::encode_to(Encoder& encoder) const {
  const auto& [header, signature, body] = **this;
  const crypto::SealedEntries& sealed = body.orders.entries;
  encoder.write(sealed.layout != nullptr);
  if (!sealed.layout) return encoder.write(**this);
  encoder.write(header, signature, sealed.key_epoch, sealed.nonce, sealed.layout,
                crypto::strip_padding(*sealed.layout, sealed.entries), body.records);
}

void UnpaddedBatch::decode_from(Decoder& decoder) {
  const auto batch = std::make_shared<Batch>();
  *this = BatchPtr(batch);
  if (!decoder.read<bool>()) return decoder.read(*batch);
  crypto::SealedEntries& sealed = batch->body.orders.entries;
  decoder.read(batch->header, batch->signature, sealed.key_epoch, sealed.nonce);
  sealed.entries = read_unpadded(decoder, sealed.layout, crypto::pad_entries);
  sealed.has_bundles = true;
  decoder.read(batch->body.records);
  check_batch(*batch, decoder);
}

}  // namespace tuvalo::protocol
