find_package(benchmark REQUIRED)

add_executable(map_benchmark map_benchmark.cc)
target_link_libraries(map_benchmark PRIVATE reckon_map benchmark::benchmark_main)
