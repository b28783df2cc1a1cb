tuvalo_add_library(util PUBLIC fmt::fmt tl::expected Boost::headers Threads::Threads)
