#include "execution/padding.hpp"

namespace tuvalo::execution {

size_t compute_padded_count(size_t real_count, const crypto::Hash& noise) {
  const auto words = std::bit_cast<std::array<uint64_t, 4>>(noise);
  const size_t max_dummy_count = min_padded_count / 2 + real_count / 32;
  return std::max(min_padded_count, real_count + words[1] % (max_dummy_count + 1));
}

size_t compute_update_leaf_count(const Effects& effects) {
  const OpenedBlock& block = *effects.block;
  return compute_padded_count(effects.accounts.size(),
                              block.key->get_secret().compute_prf("update-count", block.block->height.value));
}

}  // namespace tuvalo::execution
