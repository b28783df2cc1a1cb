// Compiles the field tests for AVX-512 IFMA.
#ifdef __x86_64__
#define TUVALO_FIELD_TEST VectorFieldTest
#include "crypto/vector_field_testing.hpp"
#endif
