# These drive the real runtime, which a sanitized build does not have.
if(NOT TARGET understudy-runtime)
  return()
endif()

add_part_test(process us_check TIMED)
set(runtime ${PROJECT_SOURCE_DIR}/src/runtime)
target_sources(process_test PRIVATE ${runtime}/kernel/regions.cc ${runtime}/kernel/object.cc
               ${runtime}/kernel/footprint.cc ${runtime}/checkpoint/fork_tree.cc)
add_executable(crowd programs/crowd.cc)
add_executable(large-array programs/large_array.cc)
target_link_options(large-array PRIVATE -static -nostdlib)
target_compile_definitions(process_test PRIVATE RUNTIME_PROGRAM="$<TARGET_FILE:understudy-runtime>"
                                                CROWD_PROGRAM="$<TARGET_FILE:crowd>"
                                                LARGE_ARRAY_PROGRAM="$<TARGET_FILE:large-array>")
add_dependencies(process_test understudy-runtime crowd large-array)
add_executable(loops programs/loops.cc)
target_compile_definitions(process_test PRIVATE LOOPS_PROGRAM="$<TARGET_FILE:loops>")
add_dependencies(process_test loops)
add_executable(slow-loops programs/slow_loops.cc)
target_compile_options(slow-loops PRIVATE -mno-red-zone)
target_compile_definitions(process_test PRIVATE SLOW_LOOPS_PROGRAM="$<TARGET_FILE:slow-loops>")
add_dependencies(process_test slow-loops)
add_executable(remapping programs/remapping.cc)
target_compile_definitions(process_test PRIVATE REMAPPING_PROGRAM="$<TARGET_FILE:remapping>")
add_dependencies(process_test remapping)
add_executable(wrapping programs/wrapping.cc)
target_compile_definitions(process_test PRIVATE WRAPPING_PROGRAM="$<TARGET_FILE:wrapping>")
add_dependencies(process_test wrapping)
add_executable(large-loop programs/large_loop.cc)
target_link_options(large-loop PRIVATE -no-pie)
target_compile_definitions(process_test PRIVATE LARGE_LOOP_PROGRAM="$<TARGET_FILE:large-loop>")
add_dependencies(process_test large-loop)

add_test(NAME system-calls-page
         COMMAND sh -c "$<TARGET_FILE:understudy-runtime> --system-calls | diff - docs/system-calls.md"
         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
