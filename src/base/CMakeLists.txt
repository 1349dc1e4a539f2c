find_package(Boost 1.81 REQUIRED CONFIG)
find_package(Threads REQUIRED)

add_part(base Boost::headers Threads::Threads)
set_source_files_properties(hash_avx2.cc PROPERTIES COMPILE_OPTIONS "-mavx2;-O3")
target_include_directories(us_base PUBLIC ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(us_base PUBLIC UNDERSTUDY_VERSION="${PROJECT_VERSION}")
