tuvalo_add_library(api PUBLIC tuvalo_net tuvalo_storage Boost::json PRIVATE spdlog::spdlog)
