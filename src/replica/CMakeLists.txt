add_part(replica_core us_base us_tcp us_log us_runtime FOLDERS group commit policy server)
add_subdirectory(process)
