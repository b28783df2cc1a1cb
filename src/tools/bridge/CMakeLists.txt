tuvalo_add_library(bridge PUBLIC tuvalo_api tuvalo_evm tuvalo_execution tuvalo_flow PRIVATE spdlog::spdlog TEST tuvalo_storage)
