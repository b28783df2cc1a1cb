tuvalo_add_library(ledger PUBLIC tuvalo_catch_up tuvalo_execution tuvalo_storage PRIVATE spdlog::spdlog)
