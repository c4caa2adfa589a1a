# Usage: cmake -DNM=PROGRAM -DLIBRARY=FILE -P CheckSansIo.cmake
# Fails if LIBRARY refers to a function for I/O, clocks, threads or global randomness.
cmake_minimum_required(VERSION 3.22)

set(c_functions
  "f?open(at)?" "[pf]?(read|write)v?" "f?close" "v?f?printf" "f?puts" ioctl syscall getenv
  socket bind connect "send(to|m?msg)?" "recv(from|m?msg)?" getaddrinfo "p?poll" "epoll_[a-z0-9]+"
  time clock clock_gettime gettimeofday "(u|nano|clock_nano)?sleep" pthread_create fork
  "s?rand(om)?" getrandom getentropy "RAND_[a-z_]+")
set(cpp_names
  "_clock::now" "std::j?thread" "std::random_device" "std::basic_[io]?fstream" "std::basic_filebuf"
  "std::c(in|out|err|log)\n" "fmt::v[0-9]+::vprint")

execute_process(COMMAND ${NM} --undefined-only --demangle ${LIBRARY}
                OUTPUT_VARIABLE symbols COMMAND_ERROR_IS_FATAL ANY)
list(TRANSFORM c_functions REPLACE "^(.+)$" " U (__)?\\1(64)?(_chk|_2)?\n")
foreach(pattern IN LISTS c_functions cpp_names)
  if(symbols MATCHES "${pattern}")
    message(SEND_ERROR "${LIBRARY} is in the sans-I/O core, but refers to ${CMAKE_MATCH_0}")
  endif()
endforeach()
