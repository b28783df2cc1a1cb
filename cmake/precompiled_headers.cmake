# Two precompiled headers, one for libraries and one for tests. They hold third-party headers only, so that no change
# to this project rebuilds them. `make lint` compiles without them, and so finds a missing #include.
set(common_headers
    algorithm array atomic bit chrono cstring deque filesystem functional map memory mutex numeric optional random ranges
    set span string thread tuple variant vector boost/unordered/unordered_flat_map.hpp fmt/format.h spdlog/spdlog.h
    tl/expected.hpp)
set(library_headers ${common_headers})
set(test_headers ${common_headers} boost/json.hpp fstream future gmock/gmock.h gtest/gtest.h)

# A precompiled header is valid only under the macros that it was compiled with, so every target gets them.
foreach(dependency Boost::container Boost::json fmt::fmt spdlog::spdlog)
  add_compile_definitions($<TARGET_PROPERTY:${dependency},INTERFACE_COMPILE_DEFINITIONS>)
endforeach()

function(tuvalo_add_precompiled_header kind)
  file(CONFIGURE OUTPUT precompiled_${kind}.cpp CONTENT "")
  add_library(precompiled_${kind} OBJECT ${PROJECT_BINARY_DIR}/precompiled_${kind}.cpp)
  list(TRANSFORM ${kind}_headers REPLACE ".+" "<\\0>")
  target_precompile_headers(precompiled_${kind} PRIVATE ${${kind}_headers})
  target_link_libraries(precompiled_${kind} PRIVATE ${ARGN})
endfunction()

tuvalo_add_precompiled_header(library)
if(TUVALO_TESTS)
  tuvalo_add_precompiled_header(test GTest::gmock)
endif()

# Gives each compiled target under `directory` the header for its kind.
function(tuvalo_use_precompiled_headers directory)
  get_directory_property(subdirectories DIRECTORY ${directory} SUBDIRECTORIES)
  foreach(subdirectory IN LISTS subdirectories)
    get_directory_property(targets DIRECTORY ${subdirectory} BUILDSYSTEM_TARGETS)
    foreach(target IN LISTS targets)
      get_target_property(libraries ${target} LINK_LIBRARIES)
      if("GTest::gmock" IN_LIST libraries)
        target_precompile_headers(${target} REUSE_FROM precompiled_test)
        # Tests spend their time in the libraries. At this level g++ 12 gives false warnings on variants and strings.
        set(false_warnings -Wno-array-bounds -Wno-maybe-uninitialized -Wno-stringop-overflow)
        target_compile_options(${target} PRIVATE -O1 "$<$<CXX_COMPILER_ID:GNU>:${false_warnings}>")
      else()
        target_precompile_headers(${target} REUSE_FROM precompiled_library)
      endif()
    endforeach()
    tuvalo_use_precompiled_headers(${subdirectory})
  endforeach()
endfunction()
