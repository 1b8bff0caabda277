find_package(CLI11 REQUIRED)

add_executable(echo_benchmark echo_benchmark.cc)
target_link_libraries(echo_benchmark PRIVATE reckon_config reckon_net reckon_rpc CLI11::CLI11)

add_executable(tcp_limit tcp_limit.cc)
target_link_libraries(tcp_limit PRIVATE reckon_net)

add_executable(fan_out_limit fan_out_limit.cc)
target_link_libraries(fan_out_limit PRIVATE reckon_net)

find_package(benchmark REQUIRED)
add_executable(tls_benchmark tls_benchmark.cc)
target_link_libraries(tls_benchmark PRIVATE reckon_net benchmark::benchmark_main)
