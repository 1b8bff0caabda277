find_package(CLI11 REQUIRED)

add_executable(s3_load s3_load.cc)
target_link_libraries(s3_load PRIVATE reckon_bench reckon_gateway CLI11::CLI11)

add_executable(s3_limit s3_limit.cc)
target_link_libraries(s3_limit PRIVATE reckon_bench reckon_gateway)
