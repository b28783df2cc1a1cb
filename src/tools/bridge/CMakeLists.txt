tuvalo_add_library(bridge PUBLIC tuvalo_api tuvalo_evm tuvalo_execution PRIVATE spdlog::spdlog TEST tuvalo_storage)
