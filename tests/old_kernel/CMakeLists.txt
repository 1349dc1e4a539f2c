if(NOT TARGET understudy-runtime)
  return()
endif()

add_executable(old-kernel old_kernel.cc)
set_target_properties(old-kernel PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(old-kernel PRIVATE seccomp)

# For a lab's --program, which may differ from node to node.
file(GENERATE OUTPUT ${PROJECT_BINARY_DIR}/tests/understudy-on-old-kernel
     CONTENT "#!/bin/sh\nexec '$<TARGET_FILE:old-kernel>' '$<TARGET_FILE:understudy>' \"$@\"\n"
     FILE_PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ
                      WORLD_EXECUTE)

add_timed_test(process-on-old-kernel old-kernel $<TARGET_FILE:process_test>)
add_timed_test(link-on-old-kernel old-kernel $<TARGET_FILE:link_test>)
add_timed_test(syscalls-on-old-kernel old-kernel /usr/bin/python3
               ${PROJECT_SOURCE_DIR}/tests/syscalls/compare.py --build ${PROJECT_BINARY_DIR})
