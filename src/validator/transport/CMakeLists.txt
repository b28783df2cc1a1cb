tuvalo_add_library(
  transport
  PUBLIC tuvalo_catch_up tuvalo_consensus tuvalo_epochs tuvalo_lanes tuvalo_net tuvalo_verification
  PRIVATE spdlog::spdlog)
