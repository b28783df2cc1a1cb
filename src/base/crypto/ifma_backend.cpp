// Compiles the vector backend for AVX-512 IFMA.
#ifdef __x86_64__
#include "crypto/vector_backend.hpp"

const tuvalo::crypto::CurveBackend* tuvalo::crypto::ifma::find_backend() { return find_supported_backend(); }
#endif
