reckon_add_module(paxos reckon_rpc absl::function_ref)
