cmake_minimum_required(VERSION 3.25)

# GCC before 13 destroys aggregate temporaries in a co_await expression twice.
set(CMAKE_CXX_COMPILER clang++-19 CACHE STRING "C++ compiler")
set(CMAKE_CXX_COMPILER_LAUNCHER ccache CACHE STRING "Compiler launcher")
set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type")
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG" CACHE STRING "Release flags")
project(reckon VERSION 0.5.0 LANGUAGES CXX)

option(RECKON_BUILD_TESTS "Build the tests and microbenchmarks" OFF)
option(RECKON_BUILD_WHEEL "Configure only the client and its Python extension" OFF)
set(RECKON_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined or thread")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers
                    -fno-semantic-interposition -fno-omit-frame-pointer)
add_link_options(-fuse-ld=mold)
# A unity build compiles 16 files of a target as one translation unit, so file-local names must be
# unique within a target (journal/ci-duration.md).
set(CMAKE_UNITY_BUILD_BATCH_SIZE 16)
option(CMAKE_UNITY_BUILD "Compile the files of each target in batches" ON)
if(RECKON_SANITIZERS)
  add_compile_options(-fsanitize=${RECKON_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${RECKON_SANITIZERS})
endif()
if(CMAKE_UNITY_BUILD)
  # A unity file includes absolute paths, which ccache cannot share between checkouts in __FILE__.
  add_compile_options(-fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)
endif()

include(cmake/modules.cmake)
if(RECKON_BUILD_WHEEL)
  foreach(module IN ITEMS client common config datagram map net protocol rpc runtime sdk)
    add_subdirectory(src/${module})
  endforeach()
  add_subdirectory(python)
  return()
endif()

reckon_add_subdirectories(src)
add_subdirectory(deploy)
if(RECKON_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  reckon_add_subdirectories(tests)
  reckon_add_subdirectories(tests/unit)
  reckon_add_subdirectories(benchmarks)
  add_subdirectory(python)
  add_subdirectory(specs)
endif()
