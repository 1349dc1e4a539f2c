# add_part(NAME LIBRARIES... [FOLDERS FOLDER...]): the library us_NAME, from the sources in this
# folder and in those.
function(add_part name)
  cmake_parse_arguments(PARSE_ARGV 1 part "" "" FOLDERS)
  list(TRANSFORM part_FOLDERS APPEND /*.cc)
  file(GLOB sources CONFIGURE_DEPENDS *.cc ${part_FOLDERS})
  add_library(us_${name} STATIC ${sources})
  target_link_libraries(us_${name} PUBLIC ${part_UNPARSED_ARGUMENTS})
endfunction()

# add_timed_test(NAME COMMAND...): a test that runs in real time, and so needs cores of its own.
function(add_timed_test name)
  add_test(NAME ${name} COMMAND ${ARGN})
  set_tests_properties(${name} PROPERTIES LABELS timed)
endfunction()

# add_part_test(NAME LIBRARIES... [TIMED | SHARDS N]): the GoogleTest program NAME_test, from this
# folder's sources. N processes share its tests, and start before shorter programs.
function(add_part_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "TIMED;BOTH_FAMILIES" SHARDS "")
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_test PRIVATE ${test_UNPARSED_ARGUMENTS} GTest::gmock_main)
  if(test_TIMED)
    add_timed_test(${name} ${name}_test)
  elseif(test_SHARDS)
    math(EXPR last "${test_SHARDS} - 1")
    foreach(shard RANGE ${last})
      add_test(NAME ${name}/${shard} COMMAND ${name}_test)
      set_tests_properties(${name}/${shard} PROPERTIES COST 1
                           ENVIRONMENT "GTEST_TOTAL_SHARDS=${test_SHARDS};GTEST_SHARD_INDEX=${shard}")
    endforeach()
  else()
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
  if(test_BOTH_FAMILIES AND NOT SANITIZE)
    add_ipv6_test(${name} ${name}_test)
  endif()
endfunction()

# add_ipv6_test(NAME COMMAND...): see tests/tcp/family.h.
function(add_ipv6_test name)
  add_test(NAME ipv6/${name} COMMAND ${ARGN})
  set_tests_properties(ipv6/${name} PROPERTIES ENVIRONMENT OVER_IPV6=1)
endfunction()

# optimise_across_files(TARGET): for code whose time goes to many short calls between files.
function(optimise_across_files target)
  if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND NOT SANITIZE)
    target_compile_options(${target} PRIVATE -flto=auto)
    # GCC 12 makes a broken program of -O2 objects if the link runs without strict aliasing, as it
    # does at -O1. See journal/bugs/link-at-a-lower-level-broke-tcp.md.
    target_link_options(${target} PUBLIC -flto=auto -fstrict-aliasing)
  endif()
endfunction()
