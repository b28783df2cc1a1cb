tuvalo_add_library(exchange PUBLIC tuvalo_protocol PRIVATE absl::btree TEST tuvalo_frozen tuvalo_reference)
# The order path is a few large inlined functions. Vectorizing their scalar code makes wide loads wait for narrow stores
# (journal/decisions/exchange-speed.md).
if(NOT TUVALO_SANITIZE)
  target_compile_options(tuvalo_exchange PRIVATE $<$<CONFIG:Release>:-O3> -fno-tree-slp-vectorize)
endif()
