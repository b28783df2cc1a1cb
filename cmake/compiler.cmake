set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

# These settings let all checkouts share one cache, and let it hold files that use a precompiled header.
find_program(ccache_program ccache)
if(ccache_program)
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1
                                  CCACHE_SLOPPINESS=pch_defines,time_macros ${ccache_program})
endif()
# Programs take -fPIC too, because a precompiled header serves only files with equal flags.
add_compile_options(-fPIC)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-omit-frame-pointer -fno-semantic-interposition)
add_link_options(-fuse-ld=mold)

if(TUVALO_SANITIZE)
  add_compile_options(-O1 -fsanitize=${TUVALO_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${TUVALO_SANITIZE})
endif()
if(CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  # Both are false here: `this` in the codec's generic lambdas, and a call inside libstdc++ 12's stable_sort.
  add_compile_options(-Wno-unused-lambda-capture -Wno-deprecated-declarations)
  add_compile_options("SHELL:-Xclang -fno-pch-timestamp")
endif()
