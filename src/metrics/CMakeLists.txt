find_package(PkgConfig REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)

reckon_add_module(metrics reckon_runtime PkgConfig::prometheus)
