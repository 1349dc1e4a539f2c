file(GLOB world_sources CONFIGURE_DEPENDS world/*.cc)
add_library(simulated_world STATIC ${world_sources})
target_include_directories(simulated_world PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(simulated_world PUBLIC us_log)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(simulate ${sources})
set_target_properties(simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
target_link_libraries(simulate PRIVATE simulated_world us_replica_core us_gateway)
foreach(first RANGE 1 200 10)
  math(EXPR last "${first} + 9")
  add_test(NAME simulation/${first} COMMAND simulate ${first} ${last})
  set_tests_properties(simulation/${first} PROPERTIES COST 2)
endforeach()
add_test(NAME simulation_patches COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/plant-bugs --dry-run)
if(NOT SANITIZE)
  add_test(NAME simulation_cuts COMMAND simulate cuts 1 50 4)
  add_test(NAME simulation_flood COMMAND simulate flood 1 8 4)
  set_tests_properties(simulation_flood PROPERTIES COST 3)
  add_test(NAME simulation_rest COMMAND simulate rest 1 50 4)
  add_test(NAME simulation_rebuild COMMAND simulate rebuild 1 150 4)
  add_test(NAME simulation_memory COMMAND simulate memory 1 150 4)
  add_test(NAME simulation_secret COMMAND simulate secret 1 50 4)
  add_test(NAME simulation_chance COMMAND simulate chance 1 50 4)
  add_test(NAME simulation_witness COMMAND simulate witness 1 50 4)
  add_test(NAME simulation_seats COMMAND simulate seats 1 50 4)
  add_test(NAME simulation_moves COMMAND simulate moves 1 100 4)
  add_test(NAME simulation_trust COMMAND simulate trust 1 50 4)
  add_test(NAME simulation_full_log COMMAND simulate full-log 1 2 2)
  set(expect_bug ${CMAKE_CURRENT_SOURCE_DIR}/expect-bug $<TARGET_FILE:simulate>)
  # journal/bugs/heavy-loss-misses-the-bound.md
  add_test(NAME simulation_heavy_loss COMMAND ${expect_bug} loss 20000 "^seed.*promise 4")
  # journal/bugs/full-network-causes-a-needless-hand-over.md
  add_test(NAME simulation_needless_hand_over COMMAND ${expect_bug} loss 500
           "handing over: its path to a gateway is lossy" "promise 4")
  # journal/bugs/crowded-machine-moves-primaries.md
  add_test(NAME simulation_crowd COMMAND ${expect_bug} crowd 300
           "crowded group changed its primary")
  set_tests_properties(simulation_crowd PROPERTIES ENVIRONMENT MOST=45 COST 3)
  # journal/bugs/slow-disk-kept-a-backup-behind.md
  add_test(NAME simulation_slow_disk COMMAND ${expect_bug} slow-disk 4 "slow disk stayed behind")
  # journal/bugs/doubt-with-no-agreed-checkpoint-stalls.md
  add_test(NAME simulation_lasting_doubt COMMAND ${expect_bug} memory 150
           "no agreed checkpoint left")
  # journal/bugs/doubt-that-never-ends.md
  add_test(NAME simulation_doubt_beyond_the_log COMMAND ${expect_bug} secret 14000
           "a rebuild leaves no doubt: not in time" "no agreed checkpoint is left")
  set_tests_properties(simulation_doubt_beyond_the_log PROPERTIES ENVIRONMENT FIRST=5216)
  # journal/bugs/rebuild-copies-wrong-memory.md
  add_test(NAME simulation_spread_memory COMMAND ${expect_bug} rebuild 8000 "wrong memory has spread")
  set_tests_properties(simulation_spread_memory PROPERTIES ENVIRONMENT FIRST=5192)
  # journal/bugs/failure-amid-a-move-waits-for-that-replica.md
  add_test(NAME simulation_move_beside_a_dead_replica COMMAND ${expect_bug} fatal-move 4
           "a live majority waits amid a move")
  # journal/bugs/uploads-wait-when-disks-fall-behind.md
  add_test(NAME simulation_upload_stands_still COMMAND ${expect_bug} flood 1400
           "in a flood a small request waited")
  set_tests_properties(simulation_upload_stands_still PROPERTIES ENVIRONMENT FIRST=1036 COST 3)
  # journal/bugs/rare-seeds-that-cost-time.md
  add_test(NAME simulation_restless_group COMMAND ${expect_bug} slow-cuts 500
           "^seed.*an idle group rests")
  add_test(NAME simulation_late_beside_a_laggard COMMAND ${expect_bug} laggard 1000
           "^seed.*beside a laggard")
endif()
add_custom_target(simulation_test DEPENDS simulate)

find_program(SPIN spin)
if(SPIN AND NOT SANITIZE)
  add_test(NAME models COMMAND ${PROJECT_SOURCE_DIR}/models/check quick)
  set_tests_properties(models PROPERTIES COST 4)
endif()
