find_package(nlohmann_json REQUIRED)

reckon_add_module(daemon reckon_config reckon_gateway reckon_metrics reckon_monitor reckon_net
                  reckon_disk reckon_node reckon_store nlohmann_json::nlohmann_json)
