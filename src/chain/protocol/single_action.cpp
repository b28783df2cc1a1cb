#include "protocol/single_action.hpp"

namespace tuvalo::protocol {

// Flattening turns the decoder's copies into loads of fixed size.
[[gnu::flatten]] std::optional<Action> decode_action(const crypto::ActionBytes& bytes) {
  static constexpr crypto::ActionBytes zeros{};
  Decoder decoder(bytes);
  const auto action = decoder.read<Action>();
  const ByteView padding = decoder.get_remaining();
  if (!decoder.is_valid() || !std::equal(padding.begin(), padding.end(), zeros.begin())) return std::nullopt;
  if (const auto* body = std::get_if<AccountAction>(&action.body)) {
    if (body->stream.awaited_count >= body->stream.sequence && body->stream != StreamPosition{}) return std::nullopt;
  }
  return action;
}

Expiry decode_expiry(const crypto::ActionBytes& bytes) { return Decoder(bytes).read<Expiry>(); }

}  // namespace tuvalo::protocol
