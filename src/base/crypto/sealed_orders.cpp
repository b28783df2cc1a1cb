#include "crypto/sealed_orders.hpp"

#include <numeric>

#include "crypto/aes.hpp"

namespace tuvalo::crypto {
namespace {

constexpr std::string_view entry_key_purpose = "batch/entries";
constexpr std::string_view signature_key_purpose = "batch/signatures";

struct EntryFields {
  BundleEntry bundle;
  FixedBytes<sizeof(SealedEntry) - sizeof(BundleEntry) - sizeof(ActionSlot)> padding{};
  ActionSlot slot{};
};

// The bytes of an entry or a witness that are no padding: one range in a bundle's first slot, and the end of each slot.
template <class Item>
struct ItemShape {
  size_t bundle_offset = 0;
  size_t bundle_size = 0;
  size_t slot_size = 0;
  uint8_t keystream_id = 0;

  size_t count_bytes(const PaddingLayout& layout) const {
    return layout.slot_counts.size() * bundle_size + layout.count_slots() * slot_size;
  }

  // Calls `visit` with each such range of `items`.
  void visit_ranges(const PaddingLayout& layout, auto items, const auto& visit) const {
    auto item = items.begin();
    for (const uint8_t slot_count : layout.slot_counts) {
      visit(std::span(*item).subspan(bundle_offset, bundle_size));
      for (const auto end = item + slot_count; item != end; ++item) visit(std::span(*item).last(slot_size));
    }
  }

  Bytes strip_items(const PaddingLayout& layout, std::span<const Item> items) const {
    Bytes stripped(count_bytes(layout));
    uint8_t* output = stripped.data();
    visit_ranges(layout, items, [&](ByteView range) { output = std::copy_n(range.data(), range.size(), output); });
    return stripped;
  }

  std::optional<std::vector<Item>> pad_items(const PaddingLayout& layout, ByteView stripped) const {
    if (stripped.size() != count_bytes(layout) || !std::ranges::all_of(layout.slot_counts, is_valid_slot_count))
      return std::nullopt;
    std::vector<Item> items(layout.count_slots());
    apply_aes_ctr(AesKey(layout.seed), {keystream_id}, view_mutable_bytes(items));
    const uint8_t* input = stripped.data();
    visit_ranges(layout, std::span(items), [&](MutableByteView range) {
      std::copy_n(std::exchange(input, input + range.size()), range.size(), range.data());
    });
    return items;
  }
};

constexpr ItemShape<SealedEntry> entry_shape{0, sizeof(BundleEntry), sizeof(ActionSlot), 1};
constexpr ItemShape<SealedWitness> witness_shape{offsetof(Witness, signature), sizeof(Signature), sizeof(Proof), 2};

template <class T>
void apply_keystream(const EpochSecret& secret, std::string_view purpose, const AesBlock& nonce,
                     std::vector<T>& values) {
  const AesKey key(truncate_bytes<sizeof(AesBlock)>(secret.compute_prf(purpose)));
  apply_aes_ctr(key, nonce, view_mutable_bytes(values));
}

template <class T>
std::vector<T> decrypt_entries(const EpochSecret& secret, const SealedEntries& sealed) {
  static_assert(sizeof(T) == sizeof(SealedEntry));
  std::vector<T> entries(sealed.entries.size());
  std::copy_n(view_bytes(sealed.entries).data(), entries.size() * sizeof(T), view_mutable_bytes(entries).data());
  apply_keystream(secret, entry_key_purpose, sealed.nonce, entries);
  return entries;
}

std::vector<SealedEntry> seal_entries(const EpochSecret& secret, const SealedEntries& sealed,
                                      std::span<const PlainBundlePtr> bundles) {
  std::vector<SealedEntry> entries;
  entries.reserve(sealed.layout->count_slots());
  for (const PlainBundlePtr& plain : bundles) {
    const BundleEntry entry = make_entry(*plain);
    for (const ActionSlot& slot : plain->bundle.slots)
      entries.push_back(std::bit_cast<SealedEntry>(EntryFields{entry, {}, slot}));
  }
  apply_keystream(secret, entry_key_purpose, sealed.nonce, entries);
  return pad_entries(*sealed.layout, strip_padding(*sealed.layout, entries)).value();
}

std::vector<SealedWitness> seal_witnesses(const EpochSecret& secret, const SealedEntries& sealed,
                                          std::span<const PlainBundlePtr> bundles) {
  std::vector<Signature> signatures;
  signatures.reserve(sealed.entries.size());
  for (const PlainBundlePtr& plain : bundles)
    signatures.insert(signatures.end(), plain->get_slot_count(), plain->bundle.signature);
  apply_keystream(secret, signature_key_purpose, sealed.nonce, signatures);

  Bytes stripped;
  stripped.reserve(witness_shape.count_bytes(*sealed.layout));
  size_t index = 0;
  for (const PlainBundlePtr& plain : bundles) {
    for (const ByteView bytes : {ByteView(signatures[index]), view_bytes(plain->proofs)})
      stripped.insert(stripped.end(), bytes.begin(), bytes.end());
    index += plain->get_slot_count();
  }
  std::vector<SealedWitness> witnesses = pad_witnesses(*sealed.layout, stripped).value();
  const std::vector<Hash> commitments = compute_commitments(bundles);
  for (size_t i = 0; i < witnesses.size(); ++i) std::copy_n(commitments[i].data(), sizeof(Hash), witnesses[i].data());
  return witnesses;
}

std::vector<Signature> open_signatures(const EpochSecret& secret, const SealedEntries& sealed,
                                       std::span<const SealedWitness> witnesses) {
  std::vector<Signature> signatures(witnesses.size());
  for (size_t i = 0; i < witnesses.size(); ++i)
    std::copy_n(&witnesses[i][offsetof(Witness, signature)], sizeof(Signature), signatures[i].data());
  apply_keystream(secret, signature_key_purpose, sealed.nonce, signatures);
  return signatures;
}

}  // namespace

BundleEntry make_entry(const PlainBundle& plain) {
  const SignedBundle& bundle = plain.bundle;
  return {bundle.header, bundle.signer, bundle.salt, plain.fingerprint.witness_digest,
          static_cast<uint8_t>(bundle.slots.size())};
}

size_t PaddingLayout::count_slots() const { return std::reduce(slot_counts.begin(), slot_counts.end(), size_t{0}); }

SealedOrders seal_bundles(const EpochSecret& secret, uint32_t key_epoch, std::span<const PlainBundlePtr> bundles) {
  auto layout = std::make_shared<PaddingLayout>();
  layout->slot_counts.reserve(bundles.size());
  Hasher hasher("tuvalo/batch-nonce");
  hasher.update(secret.compute_prf("batch/nonce"));
  for (const PlainBundlePtr& plain : bundles) {
    hasher.update(plain->fingerprint.get_bytes());
    layout->slot_counts.push_back(static_cast<uint8_t>(plain->get_slot_count()));
  }
  // The nonce is published, and shows nothing of the hash's other half.
  const auto [nonce, seed] = std::bit_cast<std::array<AesBlock, 2>>(hasher.finish());
  layout->seed = seed;
  SealedEntries sealed{.key_epoch = key_epoch, .nonce = nonce, .has_bundles = true, .layout = std::move(layout)};
  sealed.entries = seal_entries(secret, sealed, bundles);
  std::vector<SealedWitness> witnesses = seal_witnesses(secret, sealed, bundles);
  return {std::move(sealed), std::move(witnesses)};
}

OpenedBundles open_bundles(const EpochSecret& secret, const SealedEntries& sealed) {
  if (!sealed.has_bundles) return {};
  const auto entries = decrypt_entries<EntryFields>(secret, sealed);
  OpenedBundles opened;
  opened.slots.resize(entries.size());
  opened.bundles.reserve(sealed.layout ? sealed.layout->slot_counts.size() : entries.size());
  std::ranges::transform(entries, opened.slots.begin(), &EntryFields::slot);
  for (uint32_t index = 0; index < entries.size(); index += entries[index].bundle.slot_count) {
    const BundleEntry& entry = entries[index].bundle;
    if (!is_valid_slot_count(entry.slot_count) || index + entry.slot_count > entries.size()) break;
    opened.bundles.push_back({entry, index});
  }
  return opened;
}

std::vector<OrderEntry> open_single_orders(const EpochSecret& secret, const SealedEntries& sealed) {
  return sealed.has_bundles ? std::vector<OrderEntry>() : decrypt_entries<OrderEntry>(secret, sealed);
}

std::vector<Witness> open_witnesses(const EpochSecret& secret, const SealedEntries& sealed,
                                    std::span<const SealedWitness> witnesses) {
  const std::vector<Signature> signatures = open_signatures(secret, sealed, witnesses);
  std::vector<Witness> opened(witnesses.size());
  std::copy_n(view_bytes(witnesses).data(), witnesses.size_bytes(), view_mutable_bytes(opened).data());
  for (size_t i = 0; i < opened.size(); ++i) opened[i].signature = signatures[i];
  return opened;
}

Bytes strip_padding(const PaddingLayout& layout, std::span<const SealedEntry> entries) {
  return entry_shape.strip_items(layout, entries);
}

Bytes strip_padding(const PaddingLayout& layout, std::span<const SealedWitness> witnesses) {
  return witness_shape.strip_items(layout, witnesses);
}

std::optional<std::vector<SealedEntry>> pad_entries(const PaddingLayout& layout, ByteView stripped) {
  return entry_shape.pad_items(layout, stripped);
}

std::optional<std::vector<SealedWitness>> pad_witnesses(const PaddingLayout& layout, ByteView stripped) {
  auto witnesses = witness_shape.pad_items(layout, stripped);
  if (!witnesses) return std::nullopt;
  for (SealedWitness& witness : *witnesses) std::fill_n(witness.begin(), sizeof(Hash), 0);
  return witnesses;
}

size_t count_stripped_entry_bytes(const PaddingLayout& layout) { return entry_shape.count_bytes(layout); }

}  // namespace tuvalo::crypto
