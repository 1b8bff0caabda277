reckon_add_unit_test(checker checker)
