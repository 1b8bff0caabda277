find_package(OpenSSL 3 REQUIRED)
find_package(tomlplusplus REQUIRED)

reckon_add_module(config reckon_runtime OpenSSL::Crypto tomlplusplus::tomlplusplus)
