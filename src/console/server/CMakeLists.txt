mpdgram_add_module(console_server DEPENDS mpdgram_io absl::strings Boost::headers OpenSSL::SSL)

file(GLOB page_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/console/page/*)
file(GLOB library_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/bindings/web/src/*.js)
set(embedded_source ${CMAKE_CURRENT_BINARY_DIR}/embedded_files.cpp)
add_custom_command(OUTPUT ${embedded_source}
  COMMAND ${CMAKE_COMMAND} -DOUTPUT=${embedded_source} "-DPAGE_FILES=${page_files}"
          "-DLIBRARY_FILES=${library_files}" -P ${PROJECT_SOURCE_DIR}/cmake/EmbedFiles.cmake
  DEPENDS ${page_files} ${library_files} ${PROJECT_SOURCE_DIR}/cmake/EmbedFiles.cmake VERBATIM)
target_sources(mpdgram_console_server PRIVATE ${embedded_source})
# An edit of the page must not recompile Beast.
set_source_files_properties(${embedded_source} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
