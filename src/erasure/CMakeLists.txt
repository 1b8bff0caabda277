find_package(PkgConfig REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)

reckon_add_module(erasure reckon_protocol PkgConfig::isal)
