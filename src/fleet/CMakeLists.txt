find_package(nlohmann_json REQUIRED)

add_part(fleet us_config us_link nlohmann_json::nlohmann_json)
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_CXX_COMPILER_VERSION VERSION_GREATER_EQUAL 13)
  # It takes each result of member() for a reference into the temporary key.
  target_compile_options(us_fleet PUBLIC -Wno-dangling-reference)
endif()
