find_package(pugixml REQUIRED)

reckon_add_module(gateway reckon_metrics reckon_sdk absl::time pugixml::pugixml
                  PkgConfig::isal)
