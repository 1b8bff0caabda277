find_package(nlohmann_json REQUIRED GLOBAL)

reckon_add_module(bench absl::random_random nlohmann_json::nlohmann_json reckon_client
                  reckon_config reckon_net)
