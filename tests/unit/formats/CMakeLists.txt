file(GLOB_RECURSE headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.h)
add_custom_command(OUTPUT all_messages.h DEPENDS list_messages.py ${headers}
                   COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/list_messages.py all_messages.h)
add_library(reckon_all_messages INTERFACE all_messages.h)
target_include_directories(reckon_all_messages INTERFACE ${CMAKE_CURRENT_BINARY_DIR})

reckon_add_unit_test(formats reckon_all_messages reckon_monitor reckon_store)
target_compile_definitions(formats_test PRIVATE
                           SOURCE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}"
                           EXPECTED_PATH="${CMAKE_CURRENT_SOURCE_DIR}/level-5.txt"
                           ACTUAL_PATH="${CMAKE_CURRENT_BINARY_DIR}/level-5.txt")
# Optimizing the codec of every type takes minutes, and the test runs for milliseconds.
target_compile_options(formats_test PRIVATE -O0)
