#include "protocol/action.hpp"

#include "util/assert.hpp"

namespace tuvalo::protocol {
namespace {

bool has_valid_position(const AccountAction& action) {
  const auto& [offset, mask] = action.abandoned;
  if (mask == 0 ? offset != 0 : offset + static_cast<int>(std::bit_width(mask)) > action.stream.awaited_count)
    return false;
  return action.stream.awaited_count < action.stream.sequence || action.stream == StreamPosition{};
}

}  // namespace

crypto::ActionBytes encode_action(const Action& action) {
  crypto::hash_detail::ScratchBuffer scratch;
  Encoder(scratch.bytes).write(action);
  if (const auto* body = std::get_if<AccountAction>(&action.body)) Encoder(scratch.bytes).write(body->abandoned);
  crypto::ActionBytes padded{};
  TUVALO_ASSERT(scratch.bytes.size() <= padded.size());
  std::ranges::copy(scratch.bytes, padded.begin());
  return padded;
}

// Flattening turns the decoder's copies into loads of fixed size.
[[gnu::flatten]] std::optional<Action> decode_action(const crypto::ActionBytes& bytes) {
  static constexpr crypto::ActionBytes zeros{};
  Decoder decoder(bytes);
  auto action = decoder.read<Action>();
  auto* body = std::get_if<AccountAction>(&action.body);
  if (body != nullptr) decoder.read(body->abandoned);
  const ByteView padding = decoder.get_remaining();
  if (!decoder.is_valid() || !std::equal(padding.begin(), padding.end(), zeros.begin())) return std::nullopt;
  if (body != nullptr && !has_valid_position(*body)) return std::nullopt;
  return action;
}

Expiry decode_expiry(const crypto::ActionBytes& bytes) { return Decoder(bytes).read<Expiry>(); }

}  // namespace tuvalo::protocol
