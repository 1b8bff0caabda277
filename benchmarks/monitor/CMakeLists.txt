find_package(CLI11 REQUIRED)

add_executable(monitor_benchmark monitor_benchmark.cc node_group.cc)
target_link_libraries(monitor_benchmark PRIVATE CLI11::CLI11 reckon_config reckon_monitor reckon_net
                                                reckon_disk)
# The allocator of the product.
if(NOT RECKON_SANITIZERS)
  target_link_libraries(monitor_benchmark PRIVATE jemalloc)
endif()
