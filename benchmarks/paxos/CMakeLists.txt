find_package(benchmark REQUIRED)

add_executable(paxos_benchmark paxos_benchmark.cc)
target_link_libraries(paxos_benchmark PRIVATE reckon_net reckon_paxos reckon_disk
                                              benchmark::benchmark_main)
