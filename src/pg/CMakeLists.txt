reckon_add_module(pg reckon_rpc)
