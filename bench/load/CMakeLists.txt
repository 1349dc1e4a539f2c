find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL 3 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(understudy-load ${sources})
target_include_directories(understudy-load PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(understudy-load PRIVATE us_base OpenSSL::Crypto
                      CLI11::CLI11 nlohmann_json::nlohmann_json)
