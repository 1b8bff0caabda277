reckon_add_unit_test(load SHARD_COUNT 8 reckon_simulation_checks)

find_package(CLI11 REQUIRED)
add_executable(reckon_overload_simulator overload_simulator/main.cc open_loop_load.cc
                                         scaled_setup.cc)
target_link_libraries(reckon_overload_simulator PRIVATE reckon_simulation_checks CLI11::CLI11)
set_target_properties(reckon_overload_simulator PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                           ${PROJECT_BINARY_DIR})

add_executable(reckon_flap_simulator flap_simulator/copy_meter.cc flap_simulator/main.cc open_loop_load.cc)
target_link_libraries(reckon_flap_simulator PRIVATE reckon_simulation_checks CLI11::CLI11)
set_target_properties(reckon_flap_simulator PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                       ${PROJECT_BINARY_DIR})
