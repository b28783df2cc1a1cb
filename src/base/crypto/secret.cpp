#include "crypto/secret.hpp"

#include <openssl/crypto.h>

namespace tuvalo::crypto {

void wipe_bytes(MutableByteView bytes) {
  if (!bytes.empty()) explicit_bzero(bytes.data(), bytes.size());
}

bool is_equal_in_constant_time(ByteView left, ByteView right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace tuvalo::crypto
