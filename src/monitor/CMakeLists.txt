reckon_add_module(monitor reckon_datagram reckon_erasure reckon_paxos reckon_rpc absl::cleanup)
