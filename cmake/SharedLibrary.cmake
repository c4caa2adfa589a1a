# Defines mpdgram::mpdgram, the shared library with the public C and C++ APIs.

configure_file(cmake/exports.map.in exports.map @ONLY)
set(exports_file ${PROJECT_BINARY_DIR}/exports.map)

# The modules that define public functions are linked whole, because nothing in the library calls
# some of those functions.
add_library(mpdgram_shared SHARED
  $<TARGET_OBJECTS:mpdgram_api> $<TARGET_OBJECTS:mpdgram_base>
  $<TARGET_OBJECTS:mpdgram_c_api> $<TARGET_OBJECTS:mpdgram_client> $<TARGET_OBJECTS:mpdgram_crypto>)
add_library(mpdgram::mpdgram ALIAS mpdgram_shared)

target_include_directories(mpdgram_shared INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
# CMake rejects a C++ requirement in a project that has enabled only C.
target_compile_features(mpdgram_shared INTERFACE $<$<BOOL:$<CXX_COMPILER_ID>>:cxx_std_20>)
target_link_libraries(mpdgram_shared PUBLIC tl::expected PRIVATE mpdgram_c_api)
target_link_options(mpdgram_shared PRIVATE "LINKER:--version-script=${exports_file}")
set_target_properties(mpdgram_shared PROPERTIES
  EXPORT_NAME mpdgram
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}
  LINK_DEPENDS ${exports_file}
  OUTPUT_NAME mpdgram
  SOVERSION 2
  VERSION 2.${PROJECT_VERSION})
