find_package(CLI11 REQUIRED)

add_executable(store_benchmark store_benchmark.cc)
target_link_libraries(store_benchmark PRIVATE CLI11::CLI11 reckon_disk reckon_net reckon_store)
