find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(reckon_simulator ${sources})
target_link_libraries(reckon_simulator PRIVATE reckon_simulation_checks CLI11::CLI11)
set_target_properties(reckon_simulator PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
