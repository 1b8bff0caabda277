reckon_add_unit_test(net reckon_net)
