find_package(PkgConfig REQUIRED)
pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)

reckon_add_module(store reckon_protocol PkgConfig::uring)
