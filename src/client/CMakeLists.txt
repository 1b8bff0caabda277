reckon_add_module(client reckon_rpc)
