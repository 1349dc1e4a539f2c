# One program, run on Linux and under the runtime. A sanitized build has no runtime.
if(NOT TARGET understudy-runtime)
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(syscalls_test ${sources})
set_target_properties(syscalls_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_include_directories(syscalls_test PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(syscalls_test PRIVATE us_base GTest::gmock)
add_timed_test(syscalls /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/compare.py
               --build ${PROJECT_BINARY_DIR})
# A restore after every entry, and so at every stage of a connection.
add_test(NAME outbound_calls COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/compare.py
                                     --build ${PROJECT_BINARY_DIR} --restores 1000 Outbound.)
# With so little, pages leave memory all the time, and stores into holes find no room.
add_test(NAME random_mappings
         COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/compare.py --build ${PROJECT_BINARY_DIR}
                 --seeds 100 20 --restores 100 --set "memory_limit = '64 MiB'"
                 --set "volume_limit = '2 MiB'" RandomMappings)
