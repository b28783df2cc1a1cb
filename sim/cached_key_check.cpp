// Wraps crypto::is_valid_public_key at link time. Every validator asks it about the same dummy outputs, which is the
// largest single cost of a run, so each answer is computed once.
#include <boost/unordered/unordered_flat_map.hpp>

#include "crypto/signature.hpp"

namespace tuvalo::sim {

bool check_key(const crypto::PublicKey& key) asm("__real__ZN6tuvalo6crypto19is_valid_public_keyERKSt5arrayIhLm32EE");
bool check_key_once(const crypto::PublicKey& key) asm(
    "__wrap__ZN6tuvalo6crypto19is_valid_public_keyERKSt5arrayIhLm32EE");

bool check_key_once(const crypto::PublicKey& key) {
  static boost::unordered_flat_map<crypto::PublicKey, bool, FixedBytesHash> answers;
  const auto [entry, is_new] = answers.try_emplace(key);
  if (is_new) entry->second = check_key(key);
  return entry->second;
}

}  // namespace tuvalo::sim
