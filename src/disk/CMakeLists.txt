find_package(PkgConfig REQUIRED)
pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)

reckon_add_module(disk reckon_runtime)
target_link_libraries(reckon_disk PRIVATE PkgConfig::uring)
