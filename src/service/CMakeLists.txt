find_package(PkgConfig REQUIRED)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET GLOBAL libsystemd)

add_part(service us_base)
target_link_libraries(us_service PRIVATE PkgConfig::systemd)
