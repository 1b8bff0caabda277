find_package(nlohmann_json REQUIRED)

add_executable(interactive_client interactive_client.cc)
target_link_libraries(interactive_client PRIVATE reckon_sdk nlohmann_json::nlohmann_json)

foreach(program client_library_test client_threads_test narrow_key_test)
  add_executable(${program} ${program}.cc)
  target_include_directories(${program} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${program} PRIVATE reckon_sdk GTest::gtest_main)
endforeach()

add_executable(exiting_client exiting_client.cc)
target_link_libraries(exiting_client PRIVATE reckon_sdk)

foreach(program allocation_failure_client memory_limited_client)
  add_executable(${program} ${program}.cc failing_allocator.cc)
  target_link_libraries(${program} PRIVATE reckon_sdk)
  target_link_options(${program} PRIVATE LINKER:--wrap=_Znwm)
endforeach()

foreach(program io_thread_allocation_test list_plan_allocation_test)
  add_executable(${program} ${program}.cc failing_allocator.cc)
  target_link_libraries(${program} PRIVATE reckon_sdk GTest::gtest_main)
  target_link_options(${program} PRIVATE LINKER:--wrap=_Znwm)
  add_test(NAME ${program} COMMAND ${program})
endforeach()

add_library(gmp_allocation_failure MODULE gmp_allocation_failure.cc)
