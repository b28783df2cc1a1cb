tuvalo_add_library(ingress PUBLIC tuvalo_execution tuvalo_flow tuvalo_lanes tuvalo_net tuvalo_promises PRIVATE spdlog::spdlog)
