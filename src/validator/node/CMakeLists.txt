tuvalo_add_library(
  node
  PUBLIC tuvalo_api tuvalo_consensus tuvalo_epochs tuvalo_execution tuvalo_ingress tuvalo_lanes tuvalo_launch tuvalo_net
         tuvalo_storage tuvalo_sync tuvalo_verification
  PRIVATE Boost::json prometheus-cpp::core spdlog::spdlog)
