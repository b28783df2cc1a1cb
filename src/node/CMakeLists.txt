tuvalo_add_library(
  node
  PUBLIC tuvalo_lanes tuvalo_net tuvalo_storage tuvalo_verification
  PRIVATE spdlog::spdlog)
