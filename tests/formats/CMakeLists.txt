add_part_test(formats us_replica)

file(ARCHIVE_EXTRACT INPUT ${CMAKE_CURRENT_SOURCE_DIR}/state-0.1.0.tar.xz
     DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/state-0.1.0)
target_compile_definitions(formats_test PRIVATE STATES="${CMAKE_CURRENT_BINARY_DIR}"
                           LAYOUTS="${CMAKE_CURRENT_SOURCE_DIR}/layouts")
