mpdgram_add_module(c_api
  SOURCES config.cpp endpoint.cpp errors.cpp keys.cpp names.cpp output.cpp send.cpp settings.cpp
  DEPENDS absl::inlined_vector mpdgram_api)
target_compile_definitions(mpdgram_c_api PRIVATE MPDGRAM_VERSION="${PROJECT_VERSION}")
