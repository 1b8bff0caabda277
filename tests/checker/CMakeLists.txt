# The checker links no product library, so that it cannot share a product bug.
find_package(CLI11 REQUIRED)
find_package(simdjson REQUIRED)

add_library(checker STATIC epoch_checker.cc history_checker.cc key_history.cc linearizability.cc)
target_include_directories(checker PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(checker PUBLIC fmt::fmt PRIVATE simdjson::simdjson)

add_executable(check_history main.cc)
target_link_libraries(check_history PRIVATE checker CLI11::CLI11)
