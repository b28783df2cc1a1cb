// Signs many digests at once. The signatures are those of SigningKey::sign(). Thread-safe.
#pragma once

#include "crypto/signature.hpp"

namespace tuvalo::crypto {

struct SigningInput {
  const SigningKey* key = nullptr;
  Hash digest{};
};

// Returns one signature per input. With AVX-512 IFMA and 32 inputs, each takes about a ninth of the time of sign().
std::vector<Signature> sign_digests(std::span<const SigningInput> inputs);

}  // namespace tuvalo::crypto
