find_package(nlohmann_json REQUIRED)
find_package(pugixml REQUIRED)

reckon_add_module(gateway reckon_metrics reckon_sdk absl::time pugixml::pugixml
                  PkgConfig::isal)
target_link_libraries(reckon_gateway PRIVATE nlohmann_json::nlohmann_json)
