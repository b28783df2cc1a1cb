tuvalo_add_library(
  cli
  PUBLIC tuvalo_util
  PRIVATE tuvalo_bridge tuvalo_client tuvalo_demo tuvalo_devnet tuvalo_exchange tuvalo_gateway tuvalo_load tuvalo_node tuvalo_observer tuvalo_statement
          tuvalo_operator_tools tuvalo_relay tuvalo_segments tuvalo_terminal tuvalo_trace tuvalo_wallet Boost::json)

add_executable(tuvalo main.cpp)
target_compile_definitions(tuvalo PRIVATE TUVALO_VERSION="${PROJECT_VERSION}")
target_link_libraries(tuvalo PRIVATE tuvalo_cli CLI11::CLI11 spdlog::spdlog)
if(NOT TUVALO_SANITIZE)
  target_link_libraries(tuvalo PRIVATE PkgConfig::jemalloc)
endif()
