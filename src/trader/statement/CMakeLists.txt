tuvalo_add_library(statement PUBLIC tuvalo_api tuvalo_launch PRIVATE tuvalo_exchange absl::time TEST tuvalo_observer)
