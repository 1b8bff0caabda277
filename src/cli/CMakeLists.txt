find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(reckon ${sources})
set_target_properties(reckon PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_compile_definitions(reckon PRIVATE RECKON_VERSION="${PROJECT_VERSION}")
target_link_options(reckon PRIVATE LINKER:--as-needed)
target_link_libraries(reckon PRIVATE
  absl::time
  CLI11::CLI11
  nlohmann_json::nlohmann_json
  reckon_bench
  reckon_config
  reckon_daemon
  reckon_map
  reckon_sdk
  reckon_net
)
