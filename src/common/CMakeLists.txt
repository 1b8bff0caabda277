find_package(absl REQUIRED GLOBAL)
find_package(Boost 1.81 REQUIRED CONFIG GLOBAL)
find_package(fmt REQUIRED GLOBAL)
find_package(PkgConfig REQUIRED)
find_package(spdlog REQUIRED GLOBAL)
find_package(tl-expected REQUIRED GLOBAL)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)

reckon_add_module(common absl::any_invocable absl::btree absl::flat_hash_map absl::flat_hash_set
                  absl::strings Boost::headers fmt::fmt PkgConfig::xxhash
                  spdlog::spdlog tl::expected)
set_source_files_properties(fmt_library.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
target_include_directories(reckon_common PUBLIC ${PROJECT_SOURCE_DIR}/src
                                                ${PROJECT_SOURCE_DIR}/include)
