tuvalo_add_library(ingress PUBLIC tuvalo_execution tuvalo_net PRIVATE spdlog::spdlog)
