#include "storage/storage_key.hpp"

#include "crypto/aead.hpp"
#include "storage/format.hpp"

namespace tuvalo::storage {
namespace {

// Sealed data starts with the key's id and a checksum of that id, which tells a wrong key from a damaged id.
constexpr size_t key_label_size = 16;
static_assert(StorageKey::overhead_size == key_label_size + crypto::aead_overhead_size);

Bytes make_key_label(const FixedBytes<8>& key_id) { return encode(key_id, compute_checksum(key_id)); }

FixedBytes<8> derive_key_id(const crypto::SecretKey& key) {
  return crypto::truncate_bytes<8>(crypto::compute_prf(key.bytes, "storage/key-id"));
}

}  // namespace

Bytes StorageKey::seal(std::string_view context, ByteView plaintext) const {
  Bytes sealed = make_key_label(derive_key_id(key_));
  Encoder(sealed).write_bytes(crypto::seal_bytes(key_, to_bytes(context), plaintext, *random_));
  return sealed;
}

StorageResult<Bytes> StorageKey::open(std::string_view context, ByteView sealed) const {
  const auto key_id = Decoder(sealed).read<FixedBytes<8>>();
  if (sealed.size() < overhead_size || !std::ranges::equal(sealed.first(key_label_size), make_key_label(key_id))) {
    return make_storage_error(ErrorKind::damaged, "stored data '{}' is damaged: invalid key id", context);
  }
  if (key_id != derive_key_id(key_)) {
    return make_storage_error(ErrorKind::fatal,
                              "stored data '{}' was encrypted under another storage key: restore that key, or empty "
                              "the data directory",
                              context);
  }
  Result<Bytes> plaintext = crypto::open_bytes(key_, to_bytes(context), sealed.subspan(key_label_size));
  if (!plaintext) return make_storage_error(ErrorKind::damaged, "stored data '{}' is damaged: invalid tag", context);
  return std::move(*plaintext);
}

}  // namespace tuvalo::storage
