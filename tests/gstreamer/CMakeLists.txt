if(MPDGRAM_BUILD_GSTREAMER)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  mpdgram_add_test(gstreamer SOURCES ${sources} DEPENDS mpdgram_gstreamer)
endif()
