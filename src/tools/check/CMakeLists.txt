tuvalo_add_library(check PUBLIC tuvalo_api tuvalo_execution tuvalo_load PRIVATE Boost::json)
