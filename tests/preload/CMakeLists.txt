# Linking the library has the effect of preloading it. tests/e2e/test_exec.py covers the command.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
mpdgram_add_test(preload SOURCES ${sources} DEPENDS mpdgram_io)
target_link_libraries(preload_test PRIVATE $<TARGET_FILE:mpdgram_preload>)
add_dependencies(preload_test mpdgram_preload)
