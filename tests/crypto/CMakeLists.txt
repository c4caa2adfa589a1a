mpdgram_add_test(crypto
  SOURCES keys_test.cpp noise_test.cpp packet_key_test.cpp primitives_test.cpp
  DEPENDS mpdgram_api)

if(NOT CMAKE_CROSSCOMPILING)
  find_package(benchmark REQUIRED)
  add_executable(crypto_benchmark EXCLUDE_FROM_ALL crypto_benchmark.cpp)
  target_include_directories(crypto_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(crypto_benchmark PRIVATE benchmark::benchmark mpdgram_crypto)
endif()

function(add_fake_ipsec_mb name key_data_size context_size tag_error)
  add_library(fake_ipsec_mb_${name} MODULE fake_ipsec_mb.cpp)
  target_compile_definitions(fake_ipsec_mb_${name} PRIVATE
    KEY_DATA_SIZE=${key_data_size} CONTEXT_SIZE=${context_size} TAG_ERROR=${tag_error})
  target_link_libraries(fake_ipsec_mb_${name} PRIVATE OpenSSL::Crypto)
  add_dependencies(ipsec_mb_test fake_ipsec_mb_${name})
endfunction()

if(MPDGRAM_USE_IPSEC_MB)
  mpdgram_add_test(ipsec_mb SOURCES ipsec_mb_test.cpp DEPENDS mpdgram_crypto)
  target_compile_definitions(ipsec_mb_test PRIVATE
    FAKE_LIBRARY_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}")
  add_fake_ipsec_mb(compatible 1280 88 0)
  add_fake_ipsec_mb(large_key 4096 88 0)
  add_fake_ipsec_mb(large_context 1024 2048 0)
  add_fake_ipsec_mb(wrong_tag 1024 88 1)
  # With this directory in LD_LIBRARY_PATH, a program finds an incompatible release.
  add_dependencies(exit_order fake_ipsec_mb_large_key)
  foreach(soversion 1 2)
    file(CREATE_LINK libfake_ipsec_mb_large_key.so
         ${CMAKE_CURRENT_BINARY_DIR}/libIPSec_MB.so.${soversion} SYMBOLIC)
  endforeach()
endif()

mpdgram_add_test(key_erasure SOURCES key_erasure_test.cpp DEPENDS mpdgram_crypto)
