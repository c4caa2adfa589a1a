mpdgram_add_test(crypto
  SOURCES keys_test.cpp noise_test.cpp packet_key_test.cpp primitives_test.cpp
  DEPENDS mpdgram_api)

if(NOT CMAKE_CROSSCOMPILING)
  find_package(benchmark REQUIRED)
  add_executable(crypto_benchmark EXCLUDE_FROM_ALL crypto_benchmark.cpp)
  target_include_directories(crypto_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(crypto_benchmark PRIVATE benchmark::benchmark mpdgram_crypto)
endif()
