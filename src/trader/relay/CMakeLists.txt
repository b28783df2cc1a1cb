tuvalo_add_library(relay PUBLIC tuvalo_api tuvalo_client tuvalo_net PRIVATE spdlog::spdlog)
