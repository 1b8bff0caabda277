add_test(NAME mutation_patches COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_patches.sh)
