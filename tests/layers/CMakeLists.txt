add_test(NAME source_layers
         COMMAND /usr/bin/python3 -B -m pytest -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
