reckon_add_module(http reckon_net absl::time)
