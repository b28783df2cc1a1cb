tuvalo_add_library(protocol PUBLIC tuvalo_crypto tuvalo_util)
set_source_files_properties(supported_version.cpp PROPERTIES COMPILE_DEFINITIONS TUVALO_VERSION="${PROJECT_VERSION}")
