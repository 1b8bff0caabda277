reckon_add_module(pg reckon_erasure reckon_rpc)
