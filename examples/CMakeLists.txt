# This directory also builds by itself against an installed mpdgram: cmake -S . -B build
cmake_minimum_required(VERSION 3.22)
project(mpdgram_examples LANGUAGES C CXX)

if(NOT TARGET mpdgram::mpdgram)
  find_package(mpdgram REQUIRED)
endif()

foreach(source IN ITEMS c/client_echo.c c/safe_stop.c cpp/adaptive_encoder.cpp
                        cpp/command_gateway.cpp)
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE mpdgram::mpdgram)
endforeach()
