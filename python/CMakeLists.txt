# Target reckon_python assembles the importable package in this directory of the build tree.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter that loads the extension")
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 REQUIRED)

set(package_directory ${CMAKE_CURRENT_BINARY_DIR}/reckon)
file(GLOB sources CONFIGURE_DEPENDS native/*.cc)
Python_add_library(reckon_python MODULE WITH_SOABI ${sources})
set_target_properties(reckon_python PROPERTIES
  CXX_VISIBILITY_PRESET hidden
  LIBRARY_OUTPUT_DIRECTORY ${package_directory}
  OUTPUT_NAME _native
)
target_link_libraries(reckon_python PRIVATE pybind11::headers reckon_sdk)
target_link_options(reckon_python PRIVATE LINKER:--as-needed LINKER:--exclude-libs=ALL)

file(GLOB package_files CONFIGURE_DEPENDS reckon/*.py reckon/*.pyi reckon/py.typed)
foreach(package_file IN LISTS package_files)
  cmake_path(GET package_file FILENAME file_name)
  configure_file(${package_file} ${package_directory}/${file_name} COPYONLY)
endforeach()
