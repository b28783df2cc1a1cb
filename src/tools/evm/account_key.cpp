#include "evm/account_key.hpp"

#include <secp256k1_recovery.h>

#include <boost/algorithm/string/trim.hpp>

#include "crypto/random.hpp"
#include "util/assert.hpp"
#include "wallet/keccak.hpp"

namespace tuvalo::evm {
namespace {

constexpr uint8_t transaction_type = 2;
constexpr uint8_t rlp_string_base = 0x80;
constexpr uint8_t rlp_list_base = 0xc0;
constexpr size_t rlp_max_short_size = 55;

const secp256k1_context* get_context() {
  static const secp256k1_context* const context = [] {
    secp256k1_context* created = secp256k1_context_create(SECP256K1_CONTEXT_NONE);
    TUVALO_ASSERT(secp256k1_context_randomize(created, crypto::get_system_random().generate_bytes<32>().data()) == 1);
    return created;
  }();
  return context;
}

Bytes remove_leading_zeros(ByteView bytes) {
  return {std::ranges::find_if(bytes, [](uint8_t byte) { return byte != 0; }), bytes.end()};
}

Bytes encode_minimal(uint64_t value) { return remove_leading_zeros(encode_uint(value).bytes); }

// `base` tells a string from a list.
void append_rlp(Bytes& output, ByteView payload, uint8_t base = rlp_string_base) {
  if (payload.size() > rlp_max_short_size) {
    const Bytes size = encode_minimal(payload.size());
    output.push_back(base + rlp_max_short_size + size.size());
    output.insert(output.end(), size.begin(), size.end());
  } else if (base == rlp_list_base || payload.size() != 1 || payload[0] >= rlp_string_base) {
    output.push_back(base + payload.size());
  }
  output.insert(output.end(), payload.begin(), payload.end());
}

Bytes encode_envelope(ByteView fields) {
  Bytes bytes{transaction_type};
  append_rlp(bytes, fields, rlp_list_base);
  return bytes;
}

}  // namespace

Result<AccountKey> AccountKey::from_secret(const crypto::SecretKey& secret) {
  secp256k1_pubkey point;
  if (secp256k1_ec_pubkey_create(get_context(), &point, secret.bytes.data()) != 1)
    return make_error("the secret is not a valid secp256k1 key");
  FixedBytes<65> serialized{};
  size_t size = serialized.size();
  secp256k1_ec_pubkey_serialize(get_context(), serialized.data(), &size, &point, SECP256K1_EC_UNCOMPRESSED);
  AccountKey key;
  key.secret_ = secret;
  key.address_ = protocol::get_evm_address(wallet::compute_keccak_256(ByteView(serialized).subspan(1)));
  return key;
}

Result<AccountKey> AccountKey::read_file(const launch::Path& path) {
  const std::string text = boost::trim_copy(TUVALO_TRY(launch::read_text_file(path, launch::FileAccess::owner_only)));
  const auto secret = parse_fixed_hex<32>(std::string_view(text).substr(text.starts_with("0x") ? 2 : 0));
  if (!secret) return make_error("{} is no EVM key: expected 64 hexadecimal digits", path.string());
  return from_secret(crypto::SecretKey(*secret));
}

Result<> AccountKey::create_file(const launch::Path& path) const {
  return launch::create_text_file(path, format_data(secret_.bytes) + "\n", launch::FileAccess::owner_only);
}

Bytes AccountKey::sign_transaction(const Transaction& transaction) const {
  Bytes fields;
  for (const uint64_t value : {transaction.chain_id, transaction.nonce, transaction.priority_fee_wei,
                               transaction.max_fee_wei, transaction.gas_limit})
    append_rlp(fields, encode_minimal(value));
  append_rlp(fields, transaction.call.to ? ByteView(*transaction.call.to) : ByteView());
  append_rlp(fields, {});  // the value
  append_rlp(fields, transaction.call.data);
  append_rlp(fields, {}, rlp_list_base);  // the access list

  const Word digest = wallet::compute_keccak_256(encode_envelope(fields));
  secp256k1_ecdsa_recoverable_signature signature;
  TUVALO_ASSERT(secp256k1_ecdsa_sign_recoverable(get_context(), &signature, digest.data(), secret_.bytes.data(),
                                                 nullptr, nullptr) == 1);
  FixedBytes<64> compact{};
  int y_parity = 0;
  secp256k1_ecdsa_recoverable_signature_serialize_compact(get_context(), compact.data(), &y_parity, &signature);
  append_rlp(fields, encode_minimal(y_parity));
  append_rlp(fields, remove_leading_zeros(ByteView(compact).first(sizeof(Word))));
  append_rlp(fields, remove_leading_zeros(ByteView(compact).last(sizeof(Word))));
  return encode_envelope(fields);
}

}  // namespace tuvalo::evm
