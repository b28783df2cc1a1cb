tuvalo_add_library(consensus PUBLIC tuvalo_health tuvalo_protocol PRIVATE spdlog::spdlog)
