#include "util/bytes.hpp"

#include <boost/algorithm/hex.hpp>
#include <cstring>
#include <iterator>
#include <random>

#include "util/assert.hpp"

namespace tuvalo {

std::string to_hex(ByteView bytes) {
  std::string text;
  text.reserve(2 * bytes.size());
  boost::algorithm::hex_lower(bytes.begin(), bytes.end(), std::back_inserter(text));
  return text;
}

Result<Bytes> parse_hex(std::string_view text) {
  Bytes bytes;
  try {
    boost::algorithm::unhex(text.begin(), text.end(), std::back_inserter(bytes));
  } catch (const boost::algorithm::hex_decode_error&) {
    return make_error("expected an even number of hexadecimal digits");
  }
  return bytes;
}

size_t FixedBytesHash::operator()(ByteView bytes) const {
  static const auto keys = [] {
    std::random_device device;
    std::uniform_int_distribution<uint64_t> distribution;
    return std::array{distribution(device), distribution(device)};
  }();
  std::array<uint64_t, 2> words{};
  TUVALO_ASSERT(bytes.size() >= sizeof words);
  std::memcpy(words.data(), bytes.data(), sizeof words);
  const auto product = static_cast<unsigned __int128>(words[0] ^ keys[0]) * (words[1] ^ keys[1]);
  return static_cast<size_t>(product) ^ static_cast<size_t>(product >> 64);
}

}  // namespace tuvalo
