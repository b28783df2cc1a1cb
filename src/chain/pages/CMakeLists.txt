tuvalo_add_library(pages PUBLIC tuvalo_net)

set(web_directory ${PROJECT_SOURCE_DIR}/web)
file(GLOB web_files CONFIGURE_DEPENDS ${web_directory}/explorer/* ${web_directory}/common/*)
add_custom_command(
  OUTPUT embedded_files.cpp
  COMMAND ${CMAKE_COMMAND} -D root=${web_directory} -D "files=${web_files}" -D output=embedded_files.cpp -P
          ${CMAKE_CURRENT_SOURCE_DIR}/embed_files.cmake
  DEPENDS ${web_files} embed_files.cmake
  VERBATIM)
target_sources(tuvalo_pages PRIVATE embedded_files.cpp)
