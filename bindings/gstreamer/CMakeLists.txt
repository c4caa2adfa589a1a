pkg_check_modules(gstreamer REQUIRED IMPORTED_TARGET gstreamer-base-1.0 gstreamer-video-1.0>=1.20)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(gstmpdgram MODULE ${sources})
target_compile_definitions(gstmpdgram PRIVATE MPDGRAM_VERSION="${PROJECT_VERSION}")
target_include_directories(gstmpdgram PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(gstmpdgram PRIVATE mpdgram::mpdgram PkgConfig::gstreamer Threads::Threads)
set_target_properties(gstmpdgram PROPERTIES
  CXX_VISIBILITY_PRESET hidden
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/gstreamer-1.0)
