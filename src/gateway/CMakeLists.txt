find_package(nlohmann_json REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(mnl REQUIRED IMPORTED_TARGET GLOBAL libmnl)

add_part(gateway us_config us_fleet us_link us_service us_tcp nlohmann_json::nlohmann_json PkgConfig::mnl)
