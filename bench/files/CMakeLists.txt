add_executable(file-calls-bench file_calls.cc)
target_link_libraries(file-calls-bench PRIVATE us_base)

add_executable(mapped-files-bench mapped_files.cc)
target_link_libraries(mapped-files-bench PRIVATE us_base)
