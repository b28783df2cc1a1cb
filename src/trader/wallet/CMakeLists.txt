tuvalo_add_library(wallet PUBLIC tuvalo_launch PRIVATE PkgConfig::nettle PkgConfig::utf8proc TEST tuvalo_storage)
