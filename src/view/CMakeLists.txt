find_package(PkgConfig REQUIRED)
pkg_check_modules(fuse REQUIRED IMPORTED_TARGET GLOBAL fuse3>=3.8)

add_part(view us_volume)
target_link_libraries(us_view PRIVATE PkgConfig::fuse)
target_compile_definitions(us_view PRIVATE FUSE_USE_VERSION=35)
