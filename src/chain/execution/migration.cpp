#include "execution/migration.hpp"

#include "util/assert.hpp"

namespace tuvalo::execution {

StateData migrate_state(frozen::StateData old_state) {
  const Bytes bytes = frozen::encode_last_format(std::move(old_state));
  Decoder decoder(bytes);
  decoder.set_format_version(decoder.read<uint32_t>());
  StateData state;
  decode_state(decoder, state);
  TUVALO_ASSERT(decoder.is_valid());
  state.operators.upgrades.approve_version(protocol::last_frozen_version + 1);
  return state;
}

}  // namespace tuvalo::execution
