# scripts/packages/lint.txt has these libraries. None is linked into the product.
pkg_check_modules(peers REQUIRED IMPORTED_TARGET gnutls libngtcp2 libngtcp2_crypto_gnutls libsrtp2)

add_executable(peer_benchmark peer_benchmark.cpp quic_transport.cpp srtp_transport.cpp)
target_link_libraries(peer_benchmark PRIVATE CLI11::CLI11 mpdgram_bench PkgConfig::peers)
