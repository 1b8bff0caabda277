find_package(nlohmann_json REQUIRED)

add_executable(audit_driver driver.cc)
target_link_libraries(audit_driver PRIVATE reckon_sdk nlohmann_json::nlohmann_json)
