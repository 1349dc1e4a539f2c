find_package(CLI11 REQUIRED)

add_executable(volume-bench main.cc bulk.cc checkpoint_cost.cc growth.cc hot_load.cc)
target_link_libraries(volume-bench PRIVATE us_volume CLI11::CLI11)
