find_package(CLI11 REQUIRED)
find_package(benchmark REQUIRED)

add_executable(codec_benchmark codec_benchmark.cc)
target_link_libraries(codec_benchmark PRIVATE reckon_bench reckon_erasure benchmark::benchmark_main)

add_executable(coded_read_benchmark coded_read_benchmark.cc data_set.cc read_node.cc)
target_link_libraries(coded_read_benchmark PRIVATE reckon_bench reckon_disk reckon_erasure
                                                   CLI11::CLI11)

# The allocator of the `reckon` program. That of glibc maps and faults in each large buffer.
if(NOT RECKON_SANITIZERS)
  target_link_libraries(codec_benchmark PRIVATE jemalloc)
  target_link_libraries(coded_read_benchmark PRIVATE jemalloc)
endif()
