tuvalo_add_library(load PUBLIC tuvalo_audit tuvalo_client tuvalo_devnet tuvalo_trace PRIVATE tuvalo_exchange tuvalo_frozen Boost::json ZLIB::ZLIB TEST tuvalo_execution tuvalo_ingress)
