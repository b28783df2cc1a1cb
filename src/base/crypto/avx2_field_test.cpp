// Compiles the field tests for AVX2.
#ifdef __x86_64__
#define TUVALO_VECTOR_AVX2
#define TUVALO_FIELD_TEST Avx2FieldTest
#include "crypto/vector_field_testing.hpp"
#endif
