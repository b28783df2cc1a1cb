tuvalo_add_library(load PUBLIC tuvalo_crypto PRIVATE Boost::json)
