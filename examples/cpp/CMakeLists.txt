cmake_minimum_required(VERSION 3.25)
project(publish_segment LANGUAGES CXX)

find_package(reckon 0.1 REQUIRED)
add_executable(publish_segment publish_segment.cc)
target_link_libraries(publish_segment PRIVATE reckon::reckon)
