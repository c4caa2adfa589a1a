add_executable(api_cost api_cost.cpp)
target_link_libraries(api_cost PRIVATE mpdgram_api)
