tuvalo_add_library(wallet PUBLIC tuvalo_launch TEST tuvalo_storage)
