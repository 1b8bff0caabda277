# Read by find_package(reckon). Defines the target reckon::reckon.
include(CMakeFindDependencyMacro)
find_dependency(tl-expected)
include(${CMAKE_CURRENT_LIST_DIR}/reckon-targets.cmake)
