add_part_test(code us_base Zydis)
file(GLOB sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/runtime/code/*.cc)
target_sources(code_test PRIVATE ${sources})
