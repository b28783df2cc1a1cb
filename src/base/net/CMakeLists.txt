tuvalo_add_library(net PUBLIC tuvalo_util PRIVATE OpenSSL::SSL spdlog::spdlog)
