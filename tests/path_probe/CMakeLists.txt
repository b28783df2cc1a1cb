add_executable(tuvalo-path-probe main.cpp)
target_link_libraries(tuvalo-path-probe PRIVATE Boost::headers CLI11::CLI11 fmt::fmt)
