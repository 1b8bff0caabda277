find_package(absl REQUIRED GLOBAL)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(reckon ${sources})
set_source_files_properties(static_libraries.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
set_target_properties(reckon PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
target_compile_definitions(reckon PRIVATE RECKON_VERSION="${PROJECT_VERSION}")

# Start-up time is mostly the dynamic loader's, and Abseil alone has over 20 shared libraries. These
# archives come first, so that their shared equivalents are not needed (journal/process-footprint.md).
get_target_property(abseil_library absl::base LOCATION)
cmake_path(GET abseil_library PARENT_PATH abseil_directory)
file(GLOB abseil_archives ${abseil_directory}/libabsl_*.a)
target_link_libraries(reckon PRIVATE ${abseil_archives} bz2.a lz4.a pugixml.a snappy.a uring.a z.a
                                     zstd.a)
# The last option groups the static initializers, which would otherwise touch most pages of the code.
target_link_options(reckon PRIVATE LINKER:--as-needed,--gc-sections,-z,keep-text-section-prefix)
# A sanitizer has its own allocator, and intercepts calls into the shared C++ runtime. mold crashes
# when it folds identical code under ThreadSanitizer.
if(NOT RECKON_SANITIZERS)
  target_link_options(reckon PRIVATE -static-libgcc -static-libstdc++ LINKER:--icf=safe)
  target_link_libraries(reckon PRIVATE jemalloc_pic)
endif()

target_link_libraries(reckon PRIVATE
  absl::time
  CLI11::CLI11
  nlohmann_json::nlohmann_json
  reckon_bench
  reckon_config
  reckon_daemon
  reckon_map
  reckon_sdk
  reckon_net
)
