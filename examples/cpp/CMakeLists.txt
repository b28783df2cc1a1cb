cmake_minimum_required(VERSION 3.25)
project(place_order LANGUAGES CXX)

find_package(tuvalo 0.6 REQUIRED)
add_executable(place_order place_order.cpp)
target_link_libraries(place_order PRIVATE tuvalo::sdk)
