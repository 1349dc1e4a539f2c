find_package(nlohmann_json REQUIRED)

add_part(fleet us_config us_link nlohmann_json::nlohmann_json)
