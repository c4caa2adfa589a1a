mpdgram_add_module(crypto DEPENDS mpdgram_base OpenSSL::Crypto)

include(CMakeDependentOption)
cmake_dependent_option(MPDGRAM_USE_IPSEC_MB "Use Intel's ipsec-mb for AES-GCM if found at run time"
                       ON "CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64" OFF)
if(MPDGRAM_USE_IPSEC_MB)
  target_compile_definitions(mpdgram_crypto PUBLIC MPDGRAM_USE_IPSEC_MB)
  target_link_libraries(mpdgram_crypto PUBLIC ${CMAKE_DL_LIBS})
else()
  set_source_files_properties(ipsec_mb_gcm.cpp ipsec_mb_library.cpp PROPERTIES HEADER_FILE_ONLY ON)
endif()
