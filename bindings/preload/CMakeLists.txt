# The library that `mpdgram exec` preloads. It runs inside any program, so it depends only on libc,
# and has no sanitizer.
foreach(property COMPILE_OPTIONS LINK_OPTIONS COMPILE_DEFINITIONS)
  get_directory_property(values ${property})
  list(FILTER values EXCLUDE REGEX "sanitize|_GLIBCXX_ASSERTIONS")
  set_directory_properties(PROPERTIES ${property} "${values}")
endforeach()
set(CMAKE_CXX_IMPLICIT_LINK_LIBRARIES "")

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(mpdgram_preload MODULE ${sources}
  ${PROJECT_SOURCE_DIR}/src/runtime/io/clock.cpp
  ${PROJECT_SOURCE_DIR}/src/runtime/program/program_check.cpp)
target_include_directories(mpdgram_preload PRIVATE
  ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
# Unoptimized or instrumented code would call libstdc++ for its range checks. Other TLS models and
# lazy binding can allocate memory or take locks in a signal handler.
target_compile_options(mpdgram_preload PRIVATE
  -O2 -fno-profile-generate -fno-exceptions -fno-rtti -ftls-model=initial-exec -U_FORTIFY_SOURCE)
target_link_options(mpdgram_preload PRIVATE
  -static-libgcc LINKER:-z,defs,-z,now,-Bsymbolic-functions,--as-needed,--wrap=clock_gettime)
target_link_libraries(mpdgram_preload PRIVATE Boost::headers Threads::Threads ${CMAKE_DL_LIBS})
set_target_properties(mpdgram_preload PROPERTIES
  CXX_VISIBILITY_PRESET hidden
  INTERPROCEDURAL_OPTIMIZATION OFF
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}
  LINKER_LANGUAGE C
  OUTPUT_NAME mpdgram-preload
  VISIBILITY_INLINES_HIDDEN ON)
add_dependencies(mpdgram_cli mpdgram_preload)
