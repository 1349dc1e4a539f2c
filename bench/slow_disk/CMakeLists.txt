add_library(slow_disk MODULE slow_disk.cc)
set_target_properties(slow_disk PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_executable(slow-reads slow_reads.cc)
target_link_libraries(slow-reads PRIVATE us_base PkgConfig::fuse)
target_compile_definitions(slow-reads PRIVATE FUSE_USE_VERSION=35)
