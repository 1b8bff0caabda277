reckon_add_module(sdk reckon_client reckon_config reckon_net)

# libreckon.so, the installed form of the module.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
file(GLOB public_headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/include/reckon/*.h)
set(version_script ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
add_library(reckon_shared SHARED ${sources})
set_target_properties(reckon_shared PROPERTIES
  EXPORT_NAME reckon
  LINK_DEPENDS ${version_script}
  OUTPUT_NAME reckon
  SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
)
target_sources(reckon_shared PUBLIC
  FILE_SET HEADERS BASE_DIRS ${PROJECT_SOURCE_DIR}/include FILES ${public_headers})
target_compile_features(reckon_shared PUBLIC cxx_std_20)
target_link_libraries(reckon_shared PUBLIC tl::expected PRIVATE reckon_sdk)
# The destructors of get_thread_object() may run after dlclose().
target_link_options(reckon_shared PRIVATE
  LINKER:--as-needed LINKER:-z,nodelete LINKER:--version-script=${version_script})
# Nothing else in the library needs to refer to the public get_error_name().
set_property(TARGET reckon_shared PROPERTY LINK_LIBRARY_OVERRIDE_reckon_common WHOLE_ARCHIVE)
