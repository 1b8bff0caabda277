find_package(PkgConfig REQUIRED)
pkg_check_modules(libzstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)

reckon_add_module(map reckon_common absl::btree absl::flat_hash_set absl::inlined_vector
                  PkgConfig::xxhash PkgConfig::libzstd)
