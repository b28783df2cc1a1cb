tuvalo_add_library(
  node
  PUBLIC tuvalo_api tuvalo_consensus tuvalo_epochs tuvalo_execution tuvalo_ingress tuvalo_lanes tuvalo_launch tuvalo_net
         tuvalo_ledger tuvalo_segments tuvalo_storage tuvalo_transport tuvalo_verification
  PRIVATE Boost::json prometheus-cpp::core spdlog::spdlog)
