# Needs Debian's libsrt-openssl-dev and librist-dev. Neither is linked into the product.
pkg_check_modules(peers REQUIRED IMPORTED_TARGET srt librist)

add_executable(peer_benchmark peer_benchmark.cpp rist_transport.cpp srt_transport.cpp)
target_link_libraries(peer_benchmark PRIVATE CLI11::CLI11 mpdgram_bench PkgConfig::peers)
