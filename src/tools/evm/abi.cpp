#include "evm/abi.hpp"

#include <boost/endian/conversion.hpp>

#include "wallet/external_address.hpp"
#include "wallet/keccak.hpp"

namespace tuvalo::evm {
namespace {

constexpr size_t word_bytes = sizeof(Word);
constexpr size_t selector_bytes = 4;

Bytes concatenate(ByteView first, ByteView second) {
  Bytes bytes(first.begin(), first.end());
  bytes.insert(bytes.end(), second.begin(), second.end());
  return bytes;
}

}  // namespace

std::string format_data(ByteView bytes) { return "0x" + to_hex(bytes); }

Result<Bytes> parse_data(std::string_view text) { return parse_hex(text.substr(text.starts_with("0x") ? 2 : 0)); }

Result<Address> parse_address(std::string_view text) {
  return protocol::get_evm_address(TUVALO_TRY(wallet::parse_external_address(text)));
}

AbiValue encode_uint(uint64_t value) {
  Bytes word(word_bytes);
  boost::endian::store_big_u64(&word[word_bytes - sizeof value], value);
  return {word};
}

AbiValue encode_address(const Address& address) { return encode_fixed_bytes(protocol::make_external_address(address)); }

AbiValue encode_fixed_bytes(ByteView bytes) {
  Bytes padded(bytes.begin(), bytes.end());
  padded.resize((bytes.size() + word_bytes - 1) / word_bytes * word_bytes);
  return {padded};
}

AbiValue encode_string(std::string_view text) {
  return {concatenate(encode_uint(text.size()).bytes, encode_fixed_bytes(to_bytes(text)).bytes), true};
}

AbiValue encode_tuple(const std::vector<AbiValue>& fields) {
  size_t head_size = 0;
  for (const AbiValue& field : fields) head_size += field.is_dynamic ? word_bytes : field.bytes.size();
  Bytes head;
  Bytes tail;
  for (const AbiValue& field : fields) {
    const Bytes entry = field.is_dynamic ? encode_uint(head_size + tail.size()).bytes : field.bytes;
    head.insert(head.end(), entry.begin(), entry.end());
    if (field.is_dynamic) tail.insert(tail.end(), field.bytes.begin(), field.bytes.end());
  }
  return {concatenate(head, tail), std::ranges::any_of(fields, &AbiValue::is_dynamic)};
}

AbiValue encode_array(const std::vector<AbiValue>& elements) {
  return {concatenate(encode_uint(elements.size()).bytes, encode_tuple(elements).bytes), true};
}

Word hash_signature(std::string_view signature) { return wallet::compute_keccak_256(to_bytes(signature)); }

Bytes encode_call(std::string_view signature, const std::vector<AbiValue>& arguments) {
  return concatenate(crypto::truncate_bytes<selector_bytes>(hash_signature(signature)), encode_tuple(arguments).bytes);
}

Result<Word> AbiReader::read_word(uint64_t index) const {
  if (index >= data_.size() / word_bytes)
    return make_error("{} bytes of ABI data have no word {}", data_.size(), index);
  Word word{};
  std::ranges::copy(data_.subspan(index * word_bytes, word_bytes), word.begin());
  return word;
}

Result<uint64_t> AbiReader::read_uint(uint64_t index) const {
  const Word word = TUVALO_TRY(read_word(index));
  constexpr size_t offset = word_bytes - sizeof(uint64_t);
  if (crypto::truncate_bytes<offset>(word) != FixedBytes<offset>{}) return UINT64_MAX;
  return boost::endian::load_big_u64(&word[offset]);
}

}  // namespace tuvalo::evm
