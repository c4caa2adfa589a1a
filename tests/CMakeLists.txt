add_subdirectory(base)
add_subdirectory(daemon)
add_subdirectory(fuzz)
add_subdirectory(io)
