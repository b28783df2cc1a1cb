tuvalo_add_library(net PUBLIC tuvalo_crypto tuvalo_util PRIVATE OpenSSL::SSL spdlog::spdlog)
if(TARGET net_test)
  target_link_options(net_test PRIVATE -Wl,--wrap=clock_gettime)
endif()
