find_package(CLI11 REQUIRED)

add_executable(echo_benchmark echo_benchmark.cc)
target_link_libraries(echo_benchmark PRIVATE reckon_config reckon_net reckon_protocol CLI11::CLI11)
