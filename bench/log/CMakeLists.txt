add_executable(log-bench log_bench.cc)
target_include_directories(log-bench PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(log-bench PRIVATE us_log)
