#include "crypto/account_id.hpp"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

namespace tuvalo::crypto {
namespace {

constexpr std::string_view prefix = "tuvalo1";
constexpr std::string_view alphabet = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
constexpr size_t symbol_bit_count = 5;
constexpr size_t id_bit_count = 8 * sizeof(AccountId);
constexpr size_t data_symbol_count = (id_bit_count + symbol_bit_count - 1) / symbol_bit_count;
constexpr size_t checksum_symbol_count = 6;
constexpr size_t text_length = prefix.size() + data_symbol_count + checksum_symbol_count;
constexpr uint32_t bech32m_constant = 0x2bc830a3;

using DataSymbols = std::array<uint8_t, data_symbol_count>;

uint32_t compute_checksum(const DataSymbols& symbols) {
  constexpr std::array<uint32_t, 5> generator{0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3};
  uint32_t remainder = 1;
  const auto add_symbol = [&](uint32_t symbol) {
    const uint32_t top_bits = remainder >> 25;
    remainder = (remainder & 0x1ffffff) << symbol_bit_count ^ symbol;
    for (size_t bit = 0; bit < generator.size(); ++bit) remainder ^= (top_bits >> bit & 1) * generator[bit];
  };
  const std::string_view name = prefix.substr(0, prefix.size() - 1);
  for (const char letter : name) add_symbol(letter >> symbol_bit_count);
  add_symbol(0);
  for (const char letter : name) add_symbol(letter & 31);
  for (const uint8_t symbol : symbols) add_symbol(symbol);
  for (size_t index = 0; index < checksum_symbol_count; ++index) add_symbol(0);
  return remainder ^ bech32m_constant;
}

}  // namespace

std::string format_account_id(const AccountId& id) {
  DataSymbols symbols{};
  for (size_t bit = 0; bit < id_bit_count; ++bit)
    symbols[bit / symbol_bit_count] |= (id[bit / 8] >> (7 - bit % 8) & 1) << (4 - bit % symbol_bit_count);
  std::string text(prefix);
  for (const uint8_t symbol : symbols) text += alphabet[symbol];
  const uint32_t checksum = compute_checksum(symbols);
  for (size_t index = checksum_symbol_count; index-- > 0;) text += alphabet[checksum >> symbol_bit_count * index & 31];
  return text;
}

Result<AccountId> parse_account_id(std::string_view text) {
  const std::string lower_text = boost::to_lower_copy(std::string(text), std::locale::classic());
  if (!lower_text.starts_with(prefix)) {
    return make_error("an account id starts with \"{}\"; the hexadecimal form has no checksum, and is not accepted",
                      prefix);
  }
  if (text.size() != text_length)
    return make_error("an account id has {} characters, not {}", text_length, text.size());
  if (text != lower_text && text != boost::to_upper_copy(lower_text, std::locale::classic()))
    return make_error("the account id mixes upper and lower case");
  AccountId id{};
  for (size_t bit = 0; bit < id_bit_count; ++bit) {
    const size_t symbol = alphabet.find(lower_text[prefix.size() + bit / symbol_bit_count]);
    id[bit / 8] |= (symbol >> (4 - bit % symbol_bit_count) & 1) << (7 - bit % 8);
  }
  // This also refuses a character outside `alphabet`, and padding bits other than zero.
  if (format_account_id(id) != lower_text) return make_error("the account id is mistyped: its checksum does not match");
  return id;
}

}  // namespace tuvalo::crypto
