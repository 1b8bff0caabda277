find_package(PkgConfig REQUIRED)
pkg_check_modules(nettle REQUIRED IMPORTED_TARGET GLOBAL nettle)

reckon_add_module(datagram reckon_net reckon_rpc PkgConfig::nettle)
