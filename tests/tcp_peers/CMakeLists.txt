find_package(PkgConfig REQUIRED)
pkg_check_modules(lwip IMPORTED_TARGET lwip)
if(NOT lwip_FOUND)
  message(WARNING "liblwip-dev is missing, so TCP is not tested against real clients")
  return()
endif()

add_part_test(tcp_peers us_tcp PkgConfig::lwip TIMED)
# These run in real time, so each kind of client gets a process of its own.
set_tests_properties(tcp_peers PROPERTIES ENVIRONMENT "GTEST_FILTER=-Peers.*")
foreach(kind Linux LinuxWithoutSack LinuxWithoutTimestamps LinuxWithoutScaling LinuxWithoutAny Lwip)
  add_timed_test(tcp_peers_${kind} tcp_peers_test --gtest_filter=Peers.*/${kind})
endforeach()
