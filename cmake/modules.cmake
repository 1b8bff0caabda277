# Adds each subdirectory of `parent` that has a CMakeLists.txt.
function(reckon_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    get_filename_component(directory ${list_file} DIRECTORY)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Builds the current directory tree as library reckon_<name>. Further arguments are its dependencies.
function(reckon_add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  add_library(reckon_${name} STATIC ${sources})
  target_link_libraries(reckon_${name} PUBLIC ${ARGN})
endfunction()

# Builds the current directory as test program <name>_test. Further arguments are its dependencies.
# With SHARD_COUNT N, ctest runs it as N processes.
function(reckon_add_unit_test name)
  cmake_parse_arguments(test "" SHARD_COUNT "" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE GTest::gmock GTest::gtest_main
                                             ${test_UNPARSED_ARGUMENTS})
  if(NOT test_SHARD_COUNT)
    add_test(NAME ${name}_test COMMAND ${name}_test)
    return()
  endif()
  math(EXPR last_index "${test_SHARD_COUNT} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}_test_${index} COMMAND ${name}_test)
    set_property(TEST ${name}_test_${index} PROPERTY ENVIRONMENT
                 GTEST_TOTAL_SHARDS=${test_SHARD_COUNT} GTEST_SHARD_INDEX=${index})
  endforeach()
endfunction()
