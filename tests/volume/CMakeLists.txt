add_part_test(volume us_volume SHARDS 16)

# It is here, and not in tests/fuzz, because it needs the model.
if(TARGET fuzzers)
  add_executable(volume_fuzz fuzz/volume_fuzz.cc model.cc)
  target_include_directories(volume_fuzz PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(volume_fuzz PRIVATE us_volume GTest::gtest)
  target_link_options(volume_fuzz PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers volume_fuzz)
  add_test(NAME volume_fuzz COMMAND volume_fuzz -seed=1 -max_total_time=${FUZZ_SECONDS})
endif()
