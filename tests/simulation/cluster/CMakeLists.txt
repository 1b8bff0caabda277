reckon_add_module(simulation_cluster reckon_client reckon_monitor reckon_node reckon_store
                  reckon_simulation_runtime)
