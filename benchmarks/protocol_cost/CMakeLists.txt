# Needs Debian's valgrind.
add_executable(protocol_cost protocol_cost.cpp)
target_link_libraries(protocol_cost PRIVATE CLI11::CLI11 mpdgram_gateway mpdgram_robot)
