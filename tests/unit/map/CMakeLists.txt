find_package(rapidcheck REQUIRED)

reckon_add_unit_test(map reckon_map rapidcheck)
