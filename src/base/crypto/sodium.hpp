// Internal to this library: libsodium, initialized.
#pragma once

#include <sodium.h>

#include "util/assert.hpp"

namespace tuvalo::crypto {

// Call before any libsodium function. It selects the implementations for this CPU and opens the system generator.
inline void initialize_sodium() {
  static const bool is_initialized = sodium_init() >= 0;
  TUVALO_ASSERT(is_initialized);
}

}  // namespace tuvalo::crypto
