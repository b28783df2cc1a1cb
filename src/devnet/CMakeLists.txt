tuvalo_add_library(devnet PUBLIC tuvalo_launch tuvalo_trace PRIVATE tuvalo_client tuvalo_node tuvalo_observer Boost::json)
