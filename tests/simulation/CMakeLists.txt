file(GLOB world_sources CONFIGURE_DEPENDS world/*.cc)
add_library(simulated_world STATIC ${world_sources})
target_include_directories(simulated_world PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(simulated_world PUBLIC us_log)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(simulate ${sources})
set_target_properties(simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(simulate PRIVATE simulated_world us_replica_core us_gateway)
add_test(NAME simulation COMMAND simulate 1 200 4)
add_test(NAME simulation_patches COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/plant-bugs --dry-run)
# Strict expected failures, which pass only while some seed shows the bug.
if(NOT SANITIZE)
  # journal/bugs/heavy-loss-misses-the-bound.md
  add_test(NAME simulation_heavy_loss COMMAND sh -c
           "\"$0\" loss 1 20000 4 | grep -m1 '^seed.*promise 4'" $<TARGET_FILE:simulate>)
  # journal/bugs/full-network-causes-a-needless-hand-over.md
  add_test(NAME simulation_needless_hand_over COMMAND simulate loss 1 500 4)
  set_tests_properties(simulation_needless_hand_over PROPERTIES
                       PASS_REGULAR_EXPRESSION "handing over: its path to a gateway is lossy")
endif()
add_custom_target(simulation_test DEPENDS simulate)

find_program(SPIN spin)
if(SPIN AND NOT SANITIZE)
  add_test(NAME models COMMAND ${PROJECT_SOURCE_DIR}/models/check quick)
endif()
