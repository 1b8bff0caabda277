# librados is installed only with scripts/packages-benchmark.txt.
find_library(RADOS_LIBRARY rados)
if(RADOS_LIBRARY)
  find_package(CLI11 REQUIRED)
  add_executable(rados_load rados_load.cc)
  target_link_libraries(rados_load PRIVATE reckon_bench CLI11::CLI11 ${RADOS_LIBRARY})
endif()
