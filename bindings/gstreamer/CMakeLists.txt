pkg_check_modules(gstreamer REQUIRED IMPORTED_TARGET GLOBAL
                  gstreamer-base-1.0 gstreamer-codecparsers-1.0 gstreamer-video-1.0>=1.20
                  libavcodec libavutil)

# Everything but the plugin's entry point, so that tests can link it.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX /plugin.cpp$)
add_library(mpdgram_gstreamer STATIC ${sources})
target_include_directories(mpdgram_gstreamer PUBLIC ${PROJECT_SOURCE_DIR})
# The codec parsers warn without this definition.
target_compile_definitions(mpdgram_gstreamer PRIVATE GST_USE_UNSTABLE_API)
target_link_libraries(mpdgram_gstreamer
  PUBLIC mpdgram::mpdgram mpdgram_video PkgConfig::gstreamer Threads::Threads)

add_library(gstmpdgram MODULE plugin.cpp)
target_compile_definitions(gstmpdgram PRIVATE MPDGRAM_VERSION="${PROJECT_VERSION}")
target_link_libraries(gstmpdgram PRIVATE mpdgram_gstreamer)
set_target_properties(mpdgram_gstreamer gstmpdgram PROPERTIES CXX_VISIBILITY_PRESET hidden)
set_target_properties(gstmpdgram PROPERTIES
  INSTALL_RPATH $ORIGIN/..
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/gstreamer-1.0)
