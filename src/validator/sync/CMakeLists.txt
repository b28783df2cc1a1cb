tuvalo_add_library(sync PUBLIC tuvalo_execution tuvalo_storage PRIVATE spdlog::spdlog)
