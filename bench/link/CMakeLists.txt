find_package(CLI11 REQUIRED)

add_executable(link-bench main.cc)
target_link_libraries(link-bench PRIVATE us_link CLI11::CLI11)
