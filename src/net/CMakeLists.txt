find_package(GnuTLS 3.7.3 REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)

reckon_add_module(net reckon_runtime absl::function_ref GnuTLS::GnuTLS OpenSSL::SSL
                  Threads::Threads)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  # The archive, because the shared library binds thousands of unused symbols at each start.
  find_library(IPSEC_MB_ARCHIVE libIPSec_MB.a REQUIRED)
  target_link_libraries(reckon_net PRIVATE ${IPSEC_MB_ARCHIVE})
endif()
