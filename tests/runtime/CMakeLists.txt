# What can be tested outside the runtime's own program. tests/syscalls has the rest.
add_part_test(runtime us_runtime sodium)
target_sources(runtime_test PRIVATE ${PROJECT_SOURCE_DIR}/src/runtime/carrier/arena.cc
               ${PROJECT_SOURCE_DIR}/src/runtime/host/notices.cc
               ${PROJECT_SOURCE_DIR}/src/runtime/host/random.cc
               ${PROJECT_SOURCE_DIR}/src/runtime/memory/process_sizes.cc
               ${PROJECT_SOURCE_DIR}/src/runtime/fs/foresight.cc
               ${PROJECT_SOURCE_DIR}/src/runtime/fs/reserves.cc
               ${PROJECT_SOURCE_DIR}/src/runtime/fs/warm_set.cc
               ${PROJECT_SOURCE_DIR}/src/runtime/fs/warm_up.cc
               ${PROJECT_SOURCE_DIR}/src/runtime/fs/local_logs.cc)
