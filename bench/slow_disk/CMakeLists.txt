add_library(slow_disk MODULE slow_disk.cc)
set_target_properties(slow_disk PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_executable(slow-drive slow_drive.cc)
target_link_libraries(slow-drive PRIVATE us_base PkgConfig::fuse)
target_compile_definitions(slow-drive PRIVATE FUSE_USE_VERSION=35)
