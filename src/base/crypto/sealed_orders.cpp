#include "crypto/sealed_orders.hpp"

#include "crypto/aes.hpp"

namespace tuvalo::crypto {
namespace {

constexpr std::string_view entry_key_purpose = "batch/entries";
constexpr std::string_view signature_key_purpose = "batch/signatures";

template <class T>
void apply_keystream(const EpochSecret& secret, std::string_view purpose, const AesBlock& nonce,
                     std::vector<T>& values) {
  static_assert(std::has_unique_object_representations_v<T>);
  const AesKey key(truncate_bytes<sizeof(AesBlock)>(secret.compute_prf(purpose)));
  apply_aes_ctr(key, nonce, {reinterpret_cast<uint8_t*>(values.data()), values.size() * sizeof(T)});
}

}  // namespace

OrderEntry make_entry(const PlainOrder& order) {
  const SignedAction& signed_action = order.signed_action;
  return {signed_action.action, signed_action.signer, signed_action.salt, order.fingerprint.witness_digest};
}

Witness make_witness(const PlainOrder& order) {
  return {order.fingerprint.commitment, order.signed_action.signature, order.proof};
}

SealedOrders seal_orders(const EpochSecret& secret, uint32_t key_epoch, std::span<const PlainOrder> orders) {
  SealedOrders sealed{{key_epoch}};
  std::vector<Signature> signatures;
  signatures.reserve(orders.size());
  sealed.entries.entries.reserve(orders.size());
  Hasher nonce_hasher("tuvalo/batch-nonce");
  nonce_hasher.update(secret.compute_prf("batch/nonce"));
  for (const PlainOrder& order : orders) {
    nonce_hasher.update(order.fingerprint.get_bytes());
    signatures.push_back(order.signed_action.signature);
    sealed.entries.entries.push_back(std::bit_cast<SealedEntry>(make_entry(order)));
  }
  sealed.entries.nonce = truncate_bytes<sizeof(AesBlock)>(nonce_hasher.finish());
  apply_keystream(secret, entry_key_purpose, sealed.entries.nonce, sealed.entries.entries);
  apply_keystream(secret, signature_key_purpose, sealed.entries.nonce, signatures);

  sealed.witnesses.reserve(orders.size());
  for (size_t i = 0; i < orders.size(); ++i) {
    sealed.witnesses.push_back(
        std::bit_cast<SealedWitness>(Witness{orders[i].fingerprint.commitment, signatures[i], orders[i].proof}));
  }
  return sealed;
}

std::vector<OrderEntry> open_entries(const EpochSecret& secret, const SealedEntries& sealed) {
  std::vector<OrderEntry> entries;
  entries.reserve(sealed.entries.size());
  for (const SealedEntry& entry : sealed.entries) entries.push_back(std::bit_cast<OrderEntry>(entry));
  apply_keystream(secret, entry_key_purpose, sealed.nonce, entries);
  return entries;
}

std::vector<Witness> open_witnesses(const EpochSecret& secret, const SealedEntries& sealed,
                                    std::span<const SealedWitness> witnesses) {
  std::vector<Witness> opened;
  std::vector<Signature> signatures;
  opened.reserve(witnesses.size());
  signatures.reserve(witnesses.size());
  for (const SealedWitness& witness : witnesses) {
    signatures.push_back(opened.emplace_back(std::bit_cast<Witness>(witness)).signature);
  }
  apply_keystream(secret, signature_key_purpose, sealed.nonce, signatures);
  for (size_t i = 0; i < opened.size(); ++i) opened[i].signature = signatures[i];
  return opened;
}

}  // namespace tuvalo::crypto
