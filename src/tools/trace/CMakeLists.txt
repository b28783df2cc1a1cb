tuvalo_add_library(trace PUBLIC tuvalo_exchange PRIVATE Boost::json ZLIB::ZLIB)
