find_package(CLI11 REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(reckon_simulator ${sources})
target_link_libraries(reckon_simulator PRIVATE reckon_simulation_s3 CLI11::CLI11)
set_target_properties(reckon_simulator PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_test(NAME simulation_replay COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_replay.sh
                                        $<TARGET_FILE:reckon_simulator>)
