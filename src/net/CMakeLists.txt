find_package(OpenSSL 3 REQUIRED)
find_package(Threads REQUIRED)

reckon_add_module(net reckon_runtime absl::function_ref OpenSSL::SSL Threads::Threads)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
  target_link_libraries(reckon_net PRIVATE ${IPSEC_MB_LIBRARY})
endif()
