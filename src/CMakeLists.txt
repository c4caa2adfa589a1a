# Lowest layer first. A module depends only on modules above it in this list.
add_subdirectory(base)
add_subdirectory(crypto)
add_subdirectory(wire)
add_subdirectory(subflow)
add_subdirectory(connection)
add_subdirectory(io)
add_subdirectory(log)
add_subdirectory(api)
add_subdirectory(api/c)

if(NOT MPDGRAM_BUILD_PROGRAM)
  return()
endif()

add_subdirectory(daemon)
add_subdirectory(emulation)
add_subdirectory(lab)
add_subdirectory(cli)
