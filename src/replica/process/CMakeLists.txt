find_package(nlohmann_json REQUIRED)

add_part(replica us_replica_core us_config us_fleet us_link us_service us_view
         nlohmann_json::nlohmann_json)
