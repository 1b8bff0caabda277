find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)

reckon_add_module(net reckon_runtime absl::function_ref OpenSSL::SSL Threads::Threads)
