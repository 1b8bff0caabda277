reckon_add_module(node reckon_pg reckon_rpc)
