tuvalo_add_library(consensus PUBLIC tuvalo_protocol PRIVATE spdlog::spdlog)
