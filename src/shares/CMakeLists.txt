add_part(shares us_config us_volume)

# It runs inside groups, under the runtime, which leaves no room for a sanitizer.
if(NOT SANITIZE)
  file(GLOB sources CONFIGURE_DEPENDS agent/*.cc)
  add_executable(understudy-folders ${sources})
  target_link_libraries(understudy-folders PRIVATE us_shares)
  target_link_options(understudy-folders PRIVATE -s)  # Each group fetches it through its log.
endif()
