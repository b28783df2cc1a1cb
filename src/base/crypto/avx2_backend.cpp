// Compiles the vector backend for AVX2.
#ifdef __x86_64__
#define TUVALO_VECTOR_AVX2
#include "crypto/vector_backend.hpp"

const tuvalo::crypto::CurveBackend* tuvalo::crypto::avx2::find_backend() { return find_supported_backend(); }
#endif
