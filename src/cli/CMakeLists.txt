find_package(CLI11 REQUIRED)
find_package(tomlplusplus REQUIRED)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_executable(understudy ${sources})
target_link_libraries(understudy PRIVATE us_replica us_gateway us_machine us_lab us_check us_view
                      us_shares CLI11::CLI11 tomlplusplus::tomlplusplus)
