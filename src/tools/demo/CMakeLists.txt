tuvalo_add_library(demo PUBLIC tuvalo_util PRIVATE tuvalo_client tuvalo_devnet tuvalo_exchange tuvalo_load tuvalo_statement Boost::json)
