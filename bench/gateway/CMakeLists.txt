find_package(CLI11 REQUIRED)

add_executable(gateway-bench main.cc mirror.cc)
target_link_libraries(gateway-bench PRIVATE us_gateway us_lab CLI11::CLI11)

add_executable(stand-ins stand_ins.cc mirror.cc)
target_link_libraries(stand-ins PRIVATE us_gateway)
