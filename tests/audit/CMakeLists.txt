# The auditor has neither src/ on its include path nor any library of src/, so it cannot share code with the node.
find_package(CURL REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cpp$")
add_library(audit STATIC ${sources})
target_include_directories(audit PUBLIC ..)
target_link_libraries(audit PUBLIC absl::btree fmt::fmt
                      PRIVATE Boost::json CURL::libcurl OpenSSL::Crypto PkgConfig::secp256k1 ZLIB::ZLIB)

add_executable(tuvalo-audit main.cpp)
target_link_libraries(tuvalo-audit PRIVATE audit CLI11::CLI11 tomlplusplus::tomlplusplus)
if(NOT TUVALO_SANITIZE)
  target_link_libraries(tuvalo-audit PRIVATE PkgConfig::jemalloc)
endif()
