# Every test build compiles the targets, so that they are linted and follow the code. Only `make fuzz` links them.
file(GLOB target_sources CONFIGURE_DEPENDS *_fuzz.cpp)
add_library(fuzz_targets OBJECT main.cpp ${target_sources})
target_include_directories(fuzz_targets PRIVATE ..)
target_link_libraries(fuzz_targets PUBLIC simulator tuvalo_devnet tuvalo_gateway tuvalo_load tuvalo_observer
                                          tuvalo_statement tuvalo_wallet)

if(TUVALO_SANITIZE MATCHES fuzzer)
  add_executable(fuzz ${PROJECT_SOURCE_DIR}/sim/substitute_signature.cpp)
  target_link_libraries(fuzz PRIVATE fuzz_targets seeded_entropy)
  target_link_options(fuzz PRIVATE -fsanitize=fuzzer -Wl,--wrap=XXH3_64bits_withSeed)
endif()
