tuvalo_add_library(launch PUBLIC tuvalo_protocol tuvalo_net PRIVATE tuvalo_exchange spdlog::spdlog tomlplusplus::tomlplusplus TEST tuvalo_storage)
