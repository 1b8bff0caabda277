reckon_add_module(paxos reckon_protocol absl::function_ref)
