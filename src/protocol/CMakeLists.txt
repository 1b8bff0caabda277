find_package(OpenSSL 3 REQUIRED)

reckon_add_module(protocol reckon_map reckon_runtime OpenSSL::Crypto)
